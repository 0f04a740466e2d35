package org.mixvote.cli.voter;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.Question;
import picocli.CommandLine.Option;

/** Formats questions and answers in the voter's language. */
final class BallotText {
  @Option(names = "--language", paramLabel = "TAG", description = "The language of the questions.")
  String languageTag = "en";

  /** Returns nothing if {@code answer} is blank. */
  static Optional<Choice> findChoice(Question question, int answer) {
    return answer == AnswerCodec.BLANK
        ? Optional.empty()
        : Optional.of(question.choices().get(answer - 1));
  }

  String formatQuestion(Question question) {
    String choices =
        question.choices().stream()
            .map(choice -> "  " + choice.id() + ": " + choice.text().getText(languageTag) + "\n")
            .collect(Collectors.joining());
    String explanation =
        question.explanation() == null ? "" : question.explanation().getText(languageTag) + "\n";
    return question.text().getText(languageTag)
        + "\n"
        + explanation
        + choices
        + "  -: a blank answer\n";
  }

  String formatAnswers(List<Question> questions, List<Integer> answers) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < questions.size(); index++) {
      Question question = questions.get(index);
      text.append(question.text().getText(languageTag))
          .append("\n  ")
          .append(
              findChoice(question, answers.get(index))
                  .map(choice -> choice.text().getText(languageTag))
                  .orElse("(blank)"))
          .append('\n');
    }
    return text.toString();
  }
}
