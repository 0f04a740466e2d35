package org.mixvote.cli.voter;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ExitStatus;
import org.mixvote.cli.OutputOptions;
import org.mixvote.crypto.ballot.BallotContext;
import org.mixvote.crypto.ballot.BallotOpening;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.Question;
import org.mixvote.transport.Futures;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The second device of the cast-as-intended check. */
@Command(
    name = "challenge",
    description = "Open a test ballot of the voting page. Reads its test code from standard input.")
public final class ChallengeCommand implements Callable<Integer> {
  /** One answer; {@code choice} is absent if it is blank. */
  record OpenedAnswer(String question, @Nullable String choice) {}

  record ChallengeResult(String fingerprint, List<OpenedAnswer> answers) {}

  @Mixin BoardOptions board;
  @Mixin BallotText ballotText;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException {
    // The code reveals a choice, so it is not an argument that a shell would record.
    output.printProgress("Test code:");
    String code = PageLinks.extractCode(Objects.requireNonNullElse(IO.readln(), ""), "opening");
    return board.runWithClient(
        (manifest, client) -> {
          BallotContext context = Futures.await(client.fetchBallotContext(board.getTimeout()));
          BallotOpening opening =
              BallotOpening.parse(code, context.electionId(), manifest.getQuestions().size());
          printAnswers(
              manifest.getQuestions(),
              opening.answers(),
              opening.computeFingerprint(context, manifest.getAnswerCodec()));
          return ExitStatus.SUCCESS;
        });
  }

  private void printAnswers(List<Question> questions, List<Integer> answers, String fingerprint) {
    List<OpenedAnswer> openedAnswers = new ArrayList<>();
    for (int index = 0; index < questions.size(); index++) {
      Question question = questions.get(index);
      openedAnswers.add(
          new OpenedAnswer(
              question.id(),
              BallotText.findChoice(question, answers.get(index)).map(Choice::id).orElse(null)));
    }
    output.printResult(
        new ChallengeResult(fingerprint, openedAnswers),
        """
        Ballot fingerprint: %s

        %s
        If the fingerprint or an answer differs from the voting page's, do not vote on that device.
        """
            .formatted(fingerprint, ballotText.formatAnswers(questions, answers)));
  }
}
