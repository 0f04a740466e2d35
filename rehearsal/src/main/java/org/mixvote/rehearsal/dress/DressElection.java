package org.mixvote.rehearsal.dress;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.mixvote.administration.registrar.Registrar;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.common.VerificationException;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.rehearsal.setup.VoterCredentials;
import org.mixvote.rehearsal.workload.Workload;
import org.mixvote.rehearsal.workload.WorkloadElection;
import org.mixvote.rehearsal.workload.WorkloadElection.WorkloadQuestion;
import org.mixvote.rehearsal.workload.WorkloadGenerator;

/** An election that officials have set up and marked as a rehearsal. It cannot be a binding one. */
public record DressElection(Manifest manifest) {
  public DressElection {
    if (!manifest.isRehearsal()) {
      throw new VerificationException(
          "rehearsal.binding",
          "%s is binding, so no ballot was cast; a dress rehearsal needs an election file with rehearsal = true"
              .formatted(manifest));
    }
  }

  /** All registrars number the voters alike, so {@code registrarDirectory} may be that of any. */
  public VoterCredentials openCredentials(Path registrarDirectory, List<KeyFile> keys)
      throws IOException {
    RegistrarDirectory directory = new RegistrarDirectory(registrarDirectory, keys.getFirst());
    directory.requireManifest(manifest);
    List<Registrar> givenRegistrars =
        keys.stream()
            .map(
                key ->
                    new Registrar(
                        directory.getDraft().election(), key, directory.getAssignmentHash()))
            .toList();
    List<Registrar> registrars = new ArrayList<>();
    for (Identity identity : manifest.getRegistrars()) {
      int index = registrars.size();
      registrars.add(
          givenRegistrars.stream()
              .filter(registrar -> registrar.getIndex() == index)
              .findFirst()
              .orElseThrow(
                  () ->
                      new VerificationException(
                          "rehearsal.registrar_key",
                          "the key of registrar %s (%s) is missing; a ballot needs the codes of all %s registrars"
                              .formatted(
                                  index, identity.name(), manifest.getRegistrars().size()))));
    }
    return new VoterCredentials(manifest, registrars);
  }

  /** Returns the same workload for the same election and {@code rowsPerSecond}. */
  public Workload generateWorkload(int rowsPerSecond) {
    return WorkloadGenerator.generateWorkload(
        describeElection(/* closeTimeMs= */ 0),
        rowsPerSecond,
        ByteBuffer.wrap(manifest.getElectionId().toBytes()).getLong());
  }

  /** Returns the rows of {@code workload} under the manifest's rules. */
  public Workload adoptWorkload(Workload workload) {
    WorkloadElection given = workload.getElection();
    WorkloadElection actual = describeElection(given.closeTimeMs());
    if (given.rollSize() > actual.rollSize()) {
      throw new VerificationException(
          "rehearsal.workload",
          "the workload's roll_size is %s, expected at most the manifest's %s"
              .formatted(given.rollSize(), actual.rollSize()));
    }
    if (!given.questions().equals(actual.questions())) {
      throw new VerificationException(
          "rehearsal.workload",
          "the workload's questions are %s, expected the manifest's %s"
              .formatted(formatQuestions(given), formatQuestions(actual)));
    }
    return workload.withElection(actual);
  }

  private WorkloadElection describeElection(int closeTimeMs) {
    return new WorkloadElection(
        manifest.getRollSize(),
        manifest.isRevotingAllowed(),
        closeTimeMs,
        /* scheduledClose= */ true,
        manifest.getRevoteIntervalMs(),
        manifest.getQuestions().stream()
            .map(
                question ->
                    new WorkloadQuestion(
                        question.id(), question.choices().stream().map(Choice::id).toList()))
            .toList());
  }

  private static List<String> formatQuestions(WorkloadElection election) {
    return election.questions().stream()
        .map(question -> question.id() + " " + question.choices())
        .toList();
  }
}
