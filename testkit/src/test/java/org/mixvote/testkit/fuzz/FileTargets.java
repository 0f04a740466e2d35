package org.mixvote.testkit.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.mixvote.testkit.fuzz.Samples.ELECTION;
import static org.mixvote.testkit.fuzz.Samples.HASH;
import static org.mixvote.testkit.fuzz.Samples.invokeMethod;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.platform.commons.support.ReflectionSupport;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.administration.draft.ElectionFile;
import org.mixvote.administration.proposal.CloseConfirmationProposal;
import org.mixvote.administration.proposal.EmbargoExtensionProposal;
import org.mixvote.administration.proposal.PostponementProposal;
import org.mixvote.administration.proposal.Proposal;
import org.mixvote.administration.proposal.ProposalFiles;
import org.mixvote.administration.proposal.ReissueProposal;
import org.mixvote.administration.registrar.Registrar;
import org.mixvote.administration.voters.Assignment;
import org.mixvote.administration.voters.ListOptions;
import org.mixvote.administration.voters.VoterList;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.ProgressListener;
import org.mixvote.crypto.records.PointCache;
import org.mixvote.crypto.records.RecordCodec;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.Identity;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Passphrase;
import org.mixvote.election.participant.Role;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.math.Point;
import org.mixvote.rehearsal.workload.WorkloadReader;
import org.mixvote.testkit.fault.FaultSchedule;
import org.mixvote.trustee.storage.TrusteeDirectory;

/** The targets for decoders that take a file, which each input overwrites in {@code directory}. */
record FileTargets(Path directory) {
  private static final String WORKLOAD_ELECTION =
      """
      {"roll_size": 9, "revoting_allowed": true, "close_time_ms": 100, "revote_interval_ms": 0,
       "questions": [{"id": "bridge", "choices": ["yes", "no"]}]}
      """;
  private static final String PASSPHRASE = "a sample passphrase";
  private static final String VOTES = "time_ms,voter,action,bridge\n2,4,cast,\"yes\"\n9,4,retry,\n";
  private static final String VOTERS =
      "id;name;address;language\n07;Anna;\"Weg 1\nBern\";de\n8;Luc;Sion;fr\n";
  private static final String ELECTION_DEFINITION =
      """
      title = { en = "Referendum" }
      roll_size = 20
      rehearsal = true
      opening_time = 2030-06-02T06:00:00+02:00
      closing_time = "2030-06-02T20:00:00+02:00"
      revoting_allowed = true
      replicas = ["replica.json"]
      mixers = ["mixer.json"]
      registrars = ["registrar.json"]
      timeouts = { grace_ms = 30000 }
      [[questions]]
      id = "bridge"
      text = "Build it?"
      choices = [{ id = "yes", text = "Yes" }, { id = "no", text = "No" }]
      """;

  @FunctionalInterface
  private interface FileAction {
    void accessFile(Path file) throws IOException;
  }

  List<FuzzTarget> listTargets() throws IOException {
    for (Role role : Role.values()) {
      ELECTION.getKeys(role).getFirst().getIdentity().write(directory.resolve(role + ".json"));
    }
    Files.writeString(createPath("first/votes.csv"), VOTES);
    Files.writeString(createPath("second/election.json"), WORKLOAD_ELECTION);
    Path definitionFile = Files.writeString(createPath("valid.toml"), ELECTION_DEFINITION);
    DraftFile draft = DraftFile.create(readDefinition(definitionFile));
    return List.of(
        createTarget("key.json", Samples.KEY::write, KeyFile::read),
        createTarget("identity.json", Samples.KEY.getIdentity()::write, Identity::read),
        createTarget(
            "addresses.json",
            Samples.listSamples(AddressBook.class).getFirst()::write,
            AddressBook::read),
        createTarget("roll.bin", ELECTION.getRoll()::write, Roll::read),
        createTarget(
            "first/election.json",
            file -> Files.writeString(file, WORKLOAD_ELECTION),
            _ -> WorkloadReader.readWorkload(directory.resolve("first"))),
        createTarget(
            "second/votes.csv",
            file -> Files.writeString(file, VOTES),
            _ -> WorkloadReader.readWorkload(directory.resolve("second"))),
        createTarget(
            "faults.json",
            file -> Files.copy(Path.of("scenarios/combined-crashes.json"), file),
            _ -> FaultSchedule.readSchedule(directory)),
        createTarget(
            "election.toml", file -> Files.copy(definitionFile, file), FileTargets::readDefinition),
        new FuzzTarget(
            "draft.json",
            List.of(Json.encode(draft)),
            input -> Json.decode(input, DraftFile.class)),
        createTarget("voters.csv", file -> Files.writeString(file, VOTERS), this::checkVoterList),
        createTarget("passphrase", file -> Files.writeString(file, PASSPHRASE), Passphrase::read),
        createEncryptedKeyTarget(),
        createChecksumsTarget(),
        createPendingBallotTarget(),
        createRegistrarTarget(draft),
        createPointCacheTarget(),
        createTrusteeTarget());
  }

  List<FuzzTarget> listProposalTargets() throws IOException {
    Manifest manifest = ELECTION.getManifest();
    PostponementProposal postponement =
        new PostponementProposal(
            1, HASH, 0, manifest.getOpeningTime(), manifest.getClosingTime().plusHours(1));
    return List.of(
        createProposalTarget("postponement.json", postponement),
        createProposalTarget("close.json", new CloseConfirmationProposal(1, HASH, 1)),
        createProposalTarget(
            "embargo.json", new EmbargoExtensionProposal(1, HASH, manifest.getClosingTime())),
        createProposalTarget("reissue.json", new ReissueProposal(1, HASH, 0, Point.GENERATOR)),
        createTarget(
            "proposal-signature",
            file -> Files.write(file, postponement.createSignatureFile(manifest, Samples.KEY)),
            file -> ProposalFiles.assembleEntry(postponement, manifest, List.of(file))));
  }

  /** Also formats each accepted proposal, as the commands do before they sign. */
  private FuzzTarget createProposalTarget(String name, Proposal<?> sample) throws IOException {
    Manifest manifest = ELECTION.getManifest();
    return createTarget(
        name,
        file -> ProposalFiles.writeProposal(file, sample),
        file ->
            assertThat(
                    ProposalFiles.readProposal(file, sample.getClass(), manifest)
                        .formatText(manifest))
                .isNotBlank());
  }

  /** Ends at the request for the passphrase, because Argon2id allocates 64 MiB by design. */
  private FuzzTarget createEncryptedKeyTarget() throws IOException {
    Passphrase.Source absentPassphrase =
        () -> {
          throw new MalformedDataException("no passphrase is available");
        };
    return createTarget(
        "encrypted-key.json",
        file -> Samples.KEY.write(file, Optional.of(Passphrase.of(PASSPHRASE))),
        file ->
            assertThatThrownBy(() -> KeyFile.read(file, absentPassphrase))
                .isInstanceOf(MalformedDataException.class));
  }

  private FuzzTarget createChecksumsTarget() throws IOException {
    Class<?> type = Samples.loadClass("node.backup.Checksums");
    return createTarget(
        "SHA256SUMS",
        file -> Files.writeString(file, HASH.toHex() + "  pinned/node.json\n"),
        _ -> invokeMethod(type, null, "read", directory));
  }

  private FuzzTarget createPendingBallotTarget() throws IOException {
    Class<?> type = Samples.loadClass("cli.voter.PendingBallotFile");
    Object pending = Samples.tryConstructing(type, createPath("pending"), HASH, 0).orElseThrow();
    ByteWriter content = (ByteWriter) invokeMethod(type, pending, "startFile");
    Samples.BALLOT.encode(content);
    return createTarget(
        "pending",
        file -> Files.write(file, content.toBytes()),
        _ -> invokeMethod(type, pending, "readBallot"));
  }

  private FuzzTarget createRegistrarTarget(DraftFile draft) throws IOException {
    Class<?> type = Samples.loadClass("administration.registrar.RollPartFile");
    KeyFile key = ELECTION.getKeys(Role.REGISTRAR).getFirst();
    int rollSize = draft.election().rollSize();
    Object content =
        Samples.tryConstructing(
                type,
                Assignment.readTags(
                    new ByteArrayInputStream(new byte[rollSize * Assignment.TAG_BYTE_COUNT]),
                    rollSize),
                new Registrar(draft.election(), key, Samples.HASH).createRollPart())
            .orElseThrow();
    return createTarget(
        "registrar-file",
        file ->
            ReflectionSupport.invokeMethod(
                Samples.findMethod(type, "writeFile", 3).orElseThrow(), content, file, draft, key),
        file -> invokeMethod(type, null, "readFiles", draft, List.of(file)));
  }

  private void checkVoterList(Path file) throws IOException {
    Path reportFile = createPath("report.csv");
    Files.deleteIfExists(reportFile);
    new VoterList(file, ListOptions.DEFAULT, ProgressListener.NONE).checkRows(reportFile);
  }

  private FuzzTarget createPointCacheTarget() throws IOException {
    Class<?> type = Samples.loadClass("trustee.pipeline.DiskPointCache");
    PointCache cache =
        (PointCache) Samples.tryConstructing(type, directory.resolve("cache")).orElseThrow();
    FileAction load =
        _ ->
            assertThat(
                    cache
                        .getOrCompute(
                            HASH,
                            1,
                            () ->
                                RecordCodec.decodePoints(
                                    RecordSource.wrap(Point.BYTE_COUNT, Point.GENERATOR.toBytes())))
                        .get(0))
                .isEqualTo(Point.GENERATOR);
    return createTarget("cache/" + HASH.toHex() + ".points", load, load);
  }

  /** Appends the checksum to each input, which would otherwise never reach the decoder. */
  private FuzzTarget createTrusteeTarget() throws IOException {
    FileAction open =
        path -> {
          try (TrusteeDirectory trustee = TrusteeDirectory.open(path, HASH, TrusteeId.ofMixer(0))) {
            trustee.bindGeneration(0, HASH);
          }
        };
    Path file = createPath("trustee/generations");
    open.accessFile(directory.resolve("trustee"));
    byte[] stored = Files.readAllBytes(file);
    return new FuzzTarget(
        "trustee-record",
        List.of(Arrays.copyOf(stored, stored.length - Hash.BYTE_COUNT)),
        input -> {
          Files.write(
              file, new ByteWriter().writeBytes(input).writeHash(Hash.compute(input)).toBytes());
          open.accessFile(directory.resolve("trustee"));
          return file;
        });
  }

  private static ElectionDraft readDefinition(Path file) throws IOException {
    try {
      return ElectionFile.read(file).draft();
    } catch (UncheckedIOException exception) {
      throw new MalformedDataException("a named identity file is unreadable", exception);
    }
  }

  private FuzzTarget createTarget(String name, FileAction writer, FileAction reader)
      throws IOException {
    Path file = createPath(name);
    writer.accessFile(file);
    return new FuzzTarget(
        name,
        List.of(Files.readAllBytes(file)),
        input -> {
          reader.accessFile(Files.write(file, input));
          return file;
        });
  }

  private Path createPath(String name) throws IOException {
    Path file = directory.resolve(name);
    Files.createDirectories(file.getParent());
    return file;
  }
}
