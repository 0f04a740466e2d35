package org.mixvote.election.manifest;

import static org.mixvote.election.json.Constraints.requireDistinct;
import static org.mixvote.election.json.Constraints.requireIdentifier;
import static org.mixvote.election.json.Constraints.requireRange;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.crypto.ballot.AnswerCodec;

/** A question that a voter answers with one of its choices, or leaves blank. */
public record Question(
    String id, LocalizedText text, @Nullable LocalizedText explanation, List<Choice> choices) {
  public Question {
    requireIdentifier("question id", id);
    choices = List.copyOf(choices);
    requireRange(
        "choice count of question " + id, choices.size(), 1, AnswerCodec.MAXIMUM_CHOICE_COUNT);
    requireDistinct("in question " + id + ", choice id", choices.stream().map(Choice::id));
  }

  public Question(String id, LocalizedText text, List<Choice> choices) {
    this(id, text, null, choices);
  }

  /** Creates a question whose texts are the identifiers. */
  public static Question of(String id, List<String> choiceIds) {
    return new Question(
        id,
        LocalizedText.ofEnglish(id),
        choiceIds.stream()
            .map(choiceId -> new Choice(choiceId, LocalizedText.ofEnglish(choiceId)))
            .toList());
  }
}
