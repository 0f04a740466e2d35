package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.UsageException;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.client.voting.VoterSession;
import org.mixvote.crypto.credential.CredentialKey;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.manifest.Manifest;
import picocli.CommandLine.Option;

/** A voter's number and codes. */
final class CredentialOptions {
  @Option(
      names = "--voter",
      required = true,
      paramLabel = "NUMBER",
      description = "The voter number on your letters.")
  Integer rollIndex;

  @Option(
      names = "--codes",
      paramLabel = "FILE",
      description = "Read the codes from this file, one a line.")
  @Nullable Path codesFile;

  int getRollIndex() {
    UsageException.requireRange("--voter", rollIndex, 0, Integer.MAX_VALUE);
    return rollIndex;
  }

  VoterSession openSession(VoterClient client, VoterInput input) throws IOException {
    return new VoterSession(client, getRollIndex(), readKey(client.getManifest(), input));
  }

  CredentialKey readKey(Manifest manifest, VoterInput input) throws IOException {
    int index = getRollIndex();
    List<VoterCode> codes = codesFile == null ? input.promptForCodes() : input.readCodes(codesFile);
    return CredentialKey.derive(manifest.getNonce(), index, codes);
  }
}
