package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.mixvote.administration.input.CsvTable;
import org.mixvote.administration.input.TextFiles;
import org.mixvote.cli.UsageException;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.ballot.AnswerCodec;
import org.mixvote.crypto.credential.VoterCode;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Question;
import org.mixvote.election.participant.Identity;

/** Reads a voter's codes and answers: at a terminal's prompt, or one a line from standard input. */
final class VoterInput {
  private static final int MAXIMUM_CODES_BYTE_COUNT = 4096;
  private static final List<String> BLANK_ANSWERS = List.of("blank", "-");

  private final Manifest manifest;
  private final LineInput input;

  VoterInput(Manifest manifest, LineInput input) {
    this.manifest = manifest;
    this.input = input;
  }

  List<VoterCode> promptForCodes() throws IOException {
    List<VoterCode> codes = new ArrayList<>();
    for (Identity registrar : manifest.getRegistrars()) {
      codes.add(
          promptForValue(
              /* introduction= */ "",
              "Code from " + registrar.name(),
              /* isSecret= */ true,
              VoterInput::parseCode));
    }
    return codes;
  }

  List<VoterCode> readCodes(Path file) throws IOException {
    return TextFiles.parseFile(
        file,
        MAXIMUM_CODES_BYTE_COUNT,
        reader -> {
          List<String> lines =
              reader.readAllLines().stream().filter(line -> !line.isBlank()).toList();
          if (lines.size() != manifest.getRegistrars().size()) {
            throw new MalformedDataException(
                "has %s lines, expected %s: one code from each registrar"
                    .formatted(lines.size(), manifest.getRegistrars().size()));
          }
          return lines.stream().map(VoterInput::parseCode).toList();
        });
  }

  private static VoterCode parseCode(String text) {
    return VoterCode.parse(PageLinks.extractCode(text, "code"));
  }

  /**
   * Returns an answer to every question, and asks for those that {@code givenAnswers} lacks. A
   * person who typed an answer then confirms the ballot, or answers all questions again.
   */
  List<Integer> readAnswers(List<String> givenAnswers, BallotText text) throws IOException {
    List<Integer> answers = promptForMissingAnswers(parseGivenAnswers(givenAnswers), text);
    boolean needsReview = input.isInteractive() && givenAnswers.size() < answers.size();
    while (needsReview && !confirmAnswers(text.formatAnswers(manifest.getQuestions(), answers))) {
      answers = promptForMissingAnswers(Map.of(), text);
    }
    return answers;
  }

  private List<Integer> promptForMissingAnswers(
      Map<Integer, Integer> answersByQuestion, BallotText text) throws IOException {
    List<Integer> answers = new ArrayList<>();
    for (Question question : manifest.getQuestions()) {
      Integer givenAnswer = answersByQuestion.get(answers.size());
      answers.add(
          givenAnswer != null
              ? givenAnswer
              : promptForValue(
                  "\n" + text.formatQuestion(question),
                  "Answer to " + question.id(),
                  /* isSecret= */ false,
                  line -> parseAnswer(question, line)));
    }
    return answers;
  }

  private boolean confirmAnswers(String summary) throws IOException {
    return promptForValue(
        "\nYour ballot:\n" + summary,
        "Type cast to cast it, or change to answer again",
        /* isSecret= */ false,
        line ->
            switch (findIndex(List.of("cast", "change"), line)) {
              case 0 -> true;
              case 1 -> false;
              default -> throw new MalformedDataException("expected cast or change");
            });
  }

  private Map<Integer, Integer> parseGivenAnswers(List<String> givenAnswers) {
    List<String> questionIds = manifest.getQuestions().stream().map(Question::id).toList();
    Map<Integer, Integer> answersByQuestion = new TreeMap<>();
    for (String givenAnswer : givenAnswers) {
      String[] parts = givenAnswer.split("=", 2);
      int index = findIndex(questionIds, parts[0]);
      if (parts.length < 2 || index < 0 || answersByQuestion.containsKey(index)) {
        throw new UsageException(
            "--answer names \"%s\", expected QUESTION=CHOICE at most once for each of %s"
                .formatted(parts[0], questionIds));
      }
      try {
        answersByQuestion.put(index, parseAnswer(manifest.getQuestions().get(index), parts[1]));
      } catch (MalformedDataException exception) {
        throw new UsageException("--answer " + parts[0] + ": " + exception.getMessage());
      }
    }
    return answersByQuestion;
  }

  /** Does not quote {@code text} in its error: a misplaced line could be a code. */
  static int parseAnswer(Question question, String text) {
    List<String> choiceIds = question.choices().stream().map(Choice::id).toList();
    List<Integer> idMatches = findAnswers(question, text, choice -> List.of(choice.id()));
    SortedSet<Integer> answers = new TreeSet<>(idMatches);
    answers.addAll(findAnswers(question, text, VoterInput::listLabels));
    if (choiceIds.contains(text.strip())) {
      answers.removeAll(idMatches);
      answers.add(choiceIds.indexOf(text.strip()) + 1);
    }
    if (idMatches.isEmpty() && findIndex(BLANK_ANSWERS, text) >= 0) {
      answers.add(AnswerCodec.BLANK);
    }
    if (answers.size() != 1) {
      throw new MalformedDataException(
          (answers.isEmpty()
                  ? "expected one of %s, or - for blank"
                  : "the answer is ambiguous: expected one of %s followed by \": \" and its text, or - for blank")
              .formatted(choiceIds));
    }
    return answers.getFirst();
  }

  /** Returns each translation alone, and as the question lists it. */
  private static List<String> listLabels(Choice choice) {
    return choice.text().translations().values().stream()
        .flatMap(text -> Stream.of(text, choice.id() + ": " + text))
        .toList();
  }

  /** Returns the answer of each choice that has {@code text} among its {@code names}. */
  private static List<Integer> findAnswers(
      Question question, String text, Function<Choice, List<String>> names) {
    return IntStream.rangeClosed(1, question.choices().size())
        .filter(answer -> findIndex(names.apply(question.choices().get(answer - 1)), text) >= 0)
        .boxed()
        .toList();
  }

  private static int findIndex(List<String> ids, String text) {
    int exactIndex = ids.indexOf(text.strip());
    return exactIndex >= 0
        ? exactIndex
        : ids.stream()
            .map(CsvTable::normalizeValue)
            .toList()
            .indexOf(CsvTable.normalizeValue(text));
  }

  /**
   * Only a person sees {@code introduction}, and may correct a line that {@code parser} refuses.
   */
  private <T> T promptForValue(
      String introduction, String prompt, boolean isSecret, Function<String, T> parser)
      throws IOException {
    String prefix = input.isInteractive() ? introduction : "";
    while (true) {
      String line = input.readLine(prefix + prompt, isSecret);
      if (line == null) {
        throw new IOException("the input ended before the line \"" + prompt + "\"");
      }
      try {
        return parser.apply(line);
      } catch (MalformedDataException exception) {
        if (!input.isInteractive()) {
          throw new MalformedDataException(prompt + ": " + exception.getMessage(), exception);
        }
        prefix = exception.getMessage() + "\n";
      }
    }
  }
}
