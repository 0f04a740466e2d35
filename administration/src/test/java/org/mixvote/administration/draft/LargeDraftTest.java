package org.mixvote.administration.draft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.mixvote.administration.TestSetup;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Question;

class LargeDraftTest {
  @Test
  void readsADraftThatIsLargerThanAnyManifest(@TempDir Path directory) throws IOException {
    List<String> choices =
        IntStream.range(0, 255)
            .mapToObj(index -> "ä".repeat(45) + "x".repeat(150) + index)
            .toList();
    Manifest manifest =
        TestSetup.KEYS
            .createBuilder()
            .setQuestions(
                IntStream.range(0, 30)
                    .mapToObj(index -> Question.of("q" + index, choices))
                    .toList())
            .build();
    DraftFile draft = DraftFile.create(ElectionDraft.from(manifest));
    Path file = directory.resolve("draft.json");

    draft.write(file);

    assertThat(Files.size(file)).isGreaterThan(Manifest.MAXIMUM_BYTE_COUNT);
    assertThat(DraftFile.read(file).computeHash()).isEqualTo(draft.computeHash());
  }
}
