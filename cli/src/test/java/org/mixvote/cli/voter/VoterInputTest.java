package org.mixvote.cli.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.testing.TestElection;

class VoterInputTest {
  private static final Question QUESTION =
      new Question(
          "route",
          createText("Route?", "Weg?"),
          List.of(
              new Choice("a", createText("Lake", "See")),
              new Choice("b", createText("See", "Brücke"))));

  @Test
  void acceptsAnIdATranslationOrABlankAnswer() {
    assertThat(List.of("A", "lake", " BRÜCKE ", "-"))
        .map(text -> VoterInput.parseAnswer(QUESTION, text))
        .containsExactly(1, 1, 2, 0);
  }

  @Test
  void refusesATextThatTwoChoicesHave() {
    assertThatThrownBy(() -> VoterInput.parseAnswer(QUESTION, "See"))
        .hasMessageContaining("expected one of [a, b]");
  }

  @Test
  void refusesAnIdThatIsTheTextOfAnotherChoice() {
    Question question =
        new Question(
            "seats",
            QUESTION.text(),
            List.of(new Choice("1", createText("2", "2")), new Choice("2", createText("3", "3"))));

    assertThatThrownBy(() -> VoterInput.parseAnswer(question, "2"))
        .hasMessageContaining("the answer is ambiguous");
    assertThat(List.of("1", "1: 2", "2: 3", "3"))
        .map(text -> VoterInput.parseAnswer(question, text))
        .containsExactly(1, 1, 2, 2);
  }

  @Test
  void refusesATextThatAlsoMeansBlank() {
    Question question =
        new Question(
            "mayor", QUESTION.text(), List.of(new Choice("first", createText("Blank", "Blank"))));

    assertThatThrownBy(() -> VoterInput.parseAnswer(question, "Blank"))
        .hasMessageContaining("the answer is ambiguous");
    assertThat(VoterInput.parseAnswer(question, "first")).isEqualTo(1);
    assertThat(VoterInput.parseAnswer(question, "-")).isZero();
  }

  @Test
  void requiresTheExactCaseOfIdsThatDifferOnlyInCase() {
    Question question = Question.of("name", List.of("McKay", "Mckay"));

    assertThatThrownBy(() -> VoterInput.parseAnswer(question, "mckay"))
        .hasMessageContaining("the answer is ambiguous");
    assertThat(VoterInput.parseAnswer(question, "Mckay")).isEqualTo(2);
  }

  @Test
  void castsOnlyTheAnswersThatAPersonConfirmed() throws IOException {
    var input = new ScriptedInput(true, "a", "yes", "change", "c", "b", "Cast");

    assertThat(readAnswers(input)).containsExactly(2);
    assertThat(input.prompts.get(1)).contains("Your ballot:\nRoute?\n  Lake\n");
    assertThat(input.prompts.get(2)).startsWith("expected cast or change");
    assertThat(input.prompts.get(4)).startsWith("expected one of [a, b]");
    assertThat(input.prompts.get(5)).contains("Your ballot:\nRoute?\n  See\n");
  }

  @Test
  void castsNothingIfTheInputEndsAtTheReview() {
    assertThatThrownBy(() -> readAnswers(new ScriptedInput(true, "a")))
        .hasMessageContaining("the input ended before the line \"Type cast");
  }

  @Test
  void asksNoScriptForAConfirmation() throws IOException {
    var input = new ScriptedInput(false, "b");

    assertThat(readAnswers(input)).containsExactly(2);
    assertThat(input.prompts).containsExactly("Answer to route");
    assertThat(readAnswers(new ScriptedInput(true), "route=a")).containsExactly(1);
  }

  @Test
  void takesTheCodeFromALettersLink() throws IOException {
    String code = "Z16Q-P17R-XNR9-SJ3C-0ZY9-9R4T";
    String link = "https://vote.example.org/#election=00&lang=de&voter=7&code=&code=" + code;
    Manifest manifest = new TestElection(1, 1, 1).getManifest();

    assertThat(new VoterInput(manifest, new ScriptedInput(false, link, code)).promptForCodes())
        .map(parsed -> parsed.exposeText())
        .containsOnly(code);
  }

  private static List<Integer> readAnswers(LineInput input, String... givenAnswers)
      throws IOException {
    Manifest manifest =
        new TestElection(1, 1, 1).createBuilder().setQuestions(List.of(QUESTION)).build();
    return new VoterInput(manifest, input).readAnswers(List.of(givenAnswers), new BallotText());
  }

  private static final class ScriptedInput implements LineInput {
    final List<String> prompts = new ArrayList<>();
    private final boolean isInteractive;
    private final Queue<String> lines;

    ScriptedInput(boolean isInteractive, String... lines) {
      this.isInteractive = isInteractive;
      this.lines = new ArrayDeque<>(List.of(lines));
    }

    @Override
    public boolean isInteractive() {
      return isInteractive;
    }

    @Override
    public String readLine(String prompt, boolean isSecret) {
      prompts.add(prompt);
      return lines.poll();
    }
  }

  private static LocalizedText createText(String english, String german) {
    return new LocalizedText(new TreeMap<>(Map.of("en", english, "de", german)));
  }
}
