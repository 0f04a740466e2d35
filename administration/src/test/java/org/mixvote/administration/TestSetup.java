package org.mixvote.administration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.administration.draft.DraftFile;
import org.mixvote.administration.draft.ElectionDraft;
import org.mixvote.administration.registrar.RegistrarDirectory;
import org.mixvote.administration.registrar.RollSigning;
import org.mixvote.administration.voters.AssignmentKey;
import org.mixvote.administration.voters.ListOptions;
import org.mixvote.administration.voters.VoterList;
import org.mixvote.common.Hash;
import org.mixvote.common.ProgressListener;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.election.participant.KeyFile;
import org.mixvote.election.participant.Role;
import org.mixvote.election.testing.TestElection;
import org.mixvote.math.Point;

/** A binding election of 12 voters whose registrars have imported differently saved lists. */
public final class TestSetup {
  public static final int ROLL_SIZE = 12;
  public static final TestElection KEYS =
      new TestElection(
          4,
          4,
          ROLL_SIZE,
          builder ->
              builder.setTitle(
                  LocalizedText.of(
                      Map.of(
                          "en",
                          "Bridge <referendum>",
                          "de-CH",
                          "Abstimmung über die Brücke",
                          "fr",
                          "Votation sur le pont"))));

  private final Path directory;
  private final DraftFile draft;
  private final List<RegistrarDirectory> registrars = new ArrayList<>();
  private final Manifest manifest;

  /** Uses a fixed assignment key, so voter numbers and codes are the same in every run. */
  public TestSetup(Path directory) throws IOException {
    this(
        directory,
        new DraftFile(
            1,
            ElectionDraft.from(KEYS.getManifest()),
            new AssignmentKey.Encrypted(
                Point.GENERATOR,
                KEYS.getManifest().getRegistrars().stream()
                    .map(registrar -> registrar.encryptionKey().add(Point.GENERATOR))
                    .toList())));
  }

  public TestSetup(Path directory, DraftFile draft) throws IOException {
    this.directory = directory;
    this.draft = draft;
    registrars.add(importAndIssue("0", 0, listRows()));
    registrars.add(
        importAndIssue(
            "1",
            1,
            listRows().reversed().stream()
                .map(row -> row.replace("007,Zoë Müller", "7,\"MÜLLER, Zoë\""))
                .toList()));
    signRoll(registrars.get(0), "0", "1");
    signRoll(registrars.get(1), "1", "0");
    manifest =
        RollSigning.buildManifest(
            draft,
            directory.resolve("roll-0"),
            List.of(directory.resolve("signature-1"), directory.resolve("signature-0")));
  }

  public static List<String> listRows() {
    List<String> rows =
        new ArrayList<>(
            List.of(
                "007,Zoë Müller,\"Dorfstrasse 1\n8000 Zürich\",Deutsch",
                "8,\"=cmd|<script>\"\"x\"\"</script>\",\"@SUM(A1);+1\n-2 Rue du Pont\",fr-CH",
                "9,ليلى حسن,東京都千代田区1-1,ja"));
    while (rows.size() < ROLL_SIZE) {
      rows.add("%1$s,Voter %1$s,Main Street %1$s,en".formatted(100 + rows.size()));
    }
    return rows;
  }

  /** Creates the directory {@code data-NAME} and the file {@code part-NAME}. */
  public RegistrarDirectory importAndIssue(String name, int registrarIndex, List<String> rows)
      throws IOException {
    KeyFile key = KEYS.getKeys(Role.REGISTRAR).get(registrarIndex);
    Path listFile =
        Files.writeString(
            directory.resolve("list-" + name),
            "id,name,address,language\n" + String.join("\n", rows));
    Path data = directory.resolve("data-" + name);
    RegistrarDirectory.importVoters(
        data,
        draft,
        key,
        new VoterList(listFile, ListOptions.DEFAULT, ProgressListener.NONE),
        Optional.empty(),
        directory.resolve("report-" + name),
        _ -> {});
    RegistrarDirectory registrar = new RegistrarDirectory(data, key);
    RollSigning.writeRollPart(registrar, directory.resolve("part-" + name), ProgressListener.NONE);
    return registrar;
  }

  public Hash signRoll(RegistrarDirectory signer, String ownName, String otherName)
      throws IOException {
    return RollSigning.signRoll(
        signer,
        List.of(directory.resolve("part-" + ownName), directory.resolve("part-" + otherName)),
        directory.resolve("roll-" + ownName),
        directory.resolve("signature-" + ownName),
        ProgressListener.NONE);
  }

  public RegistrarDirectory getRegistrar(int index) {
    return registrars.get(index);
  }

  public Manifest getManifest() {
    return manifest;
  }

  public Roll readRoll() throws IOException {
    return Roll.read(directory.resolve("roll-0"));
  }

  public int findRollIndex(String query) throws IOException {
    return getRegistrar(0).getVoters().searchVoters(query, 1).getFirst().rollIndex();
  }
}
