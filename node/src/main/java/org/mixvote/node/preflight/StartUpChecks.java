package org.mixvote.node.preflight;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.mixvote.board.storage.BoardSnapshots;
import org.mixvote.board.storage.StoreOwner;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.node.directory.NodeInitializer;
import org.mixvote.node.directory.NodeSettings;
import org.mixvote.node.preflight.Finding.Verdict;
import org.mixvote.replica.Replica;
import org.mixvote.trustee.storage.TrusteeDirectory;

/** Runs the steps of a node's start-up that do not change its data, through the node's own code. */
final class StartUpChecks {
  @FunctionalInterface
  private interface StartUpStep {
    void run() throws IOException;
  }

  private StartUpChecks() {}

  static List<Finding> checkStartUp(NodeSettings settings, Manifest manifest, TrusteeId self) {
    Path directory = settings.dataDirectory();
    List<Finding> findings = new ArrayList<>();
    findings.add(
        checkStep(
            "files",
            () -> NodeInitializer.checkFiles(settings, manifest, self),
            "the pinned files are valid",
            "restore the file, or delete the directory 'pinned' and repeat 'init'"));
    if (!self.isMixer()) {
      Path boardDirectory = Replica.getBoardDirectory(directory);
      findings.add(
          checkStep(
              "database",
              () ->
                  BoardSnapshots.checkNativeLibrary(
                      Files.exists(boardDirectory) ? boardDirectory : directory),
              "the database's library loads from the data directory",
              "mount the data directory writable and without noexec"));
    }
    Path trusteeDirectory = self.isMixer() ? directory : Replica.getTrusteeDirectory(directory);
    findings.add(
        checkStep(
            "owner",
            () -> {
              TrusteeDirectory.verifyOwner(trusteeDirectory, manifest.getElectionId(), self);
              if (!self.isMixer()) {
                BoardSnapshots.verifyOwner(
                    Replica.getBoardDirectory(directory),
                    new StoreOwner(manifest.getLogIdentity().logId(), self.index()));
              }
            },
            "the data directory holds no other node's board or records",
            "use this node's own data directory; a donor's board needs 'replica recover --adopt-copy'"));
    Optional<VerificationException> alarm = TrusteeDirectory.findStoredAlarm(trusteeDirectory);
    findings.add(
        new Finding(
            "alarm",
            Verdict.of(alarm.isPresent(), false),
            alarm
                .map(Finding::describeFailure)
                .orElse("the data directory holds no evidence of a fork"),
            "keep the evidence, and follow 'A trustee raises an alarm' in docs/runbook.md"));
    return findings;
  }

  private static Finding checkStep(String check, StartUpStep step, String detail, String remedy) {
    try {
      step.run();
      return new Finding(check, Verdict.PASS, detail, null);
    } catch (IOException | MalformedDataException | VerificationException failure) {
      return new Finding(check, Verdict.FAIL, Finding.describeFailure(failure), remedy);
    }
  }
}
