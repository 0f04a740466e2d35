package org.mixvote.client.statement;

import java.util.List;
import java.util.Optional;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.state.ElectionSnapshot;
import org.mixvote.math.Point;

/**
 * The part of the election's state that concerns a voter.
 *
 * @param electionKey present once polls have opened, from when it cannot change
 */
public record PollState(Stage stage, Optional<Point> electionKey) {
  /** Stages by their encoded value. */
  private static final List<Stage> STAGES =
      List.of(
          Stage.NOT_OPEN,
          Stage.OPEN,
          Stage.CLOSED,
          Stage.COUNTED,
          Stage.NOT_COUNTED,
          Stage.SUSPENDED,
          Stage.CANCELLED);

  /** The progress of the election. */
  public enum Stage {
    NOT_OPEN,
    OPEN,
    /** Polls have closed and there is no outcome yet. */
    CLOSED,
    /** The result is certified. */
    COUNTED,
    /** Too few ballots were cast, so none is decrypted. */
    NOT_COUNTED,
    /** No ballot is accepted after an outage at the close, but polls can reopen. */
    SUSPENDED,
    /** The election was cancelled, so no ballot is decrypted. */
    CANCELLED
  }

  static PollState from(ElectionSnapshot snapshot) {
    Stage stage =
        switch (snapshot.getPhase()) {
          case KEY_CEREMONY, AWAITING_OPENING -> Stage.NOT_OPEN;
          case VOTING -> Stage.OPEN;
          case SUSPENDED -> Stage.SUSPENDED;
          case MIXING, EMBARGOED, DECRYPTION -> Stage.CLOSED;
          case FINISHED ->
              switch (snapshot.getOutcome().orElseThrow()) {
                case CERTIFIED -> Stage.COUNTED;
                case TOO_FEW_BALLOTS -> Stage.NOT_COUNTED;
                case CANCELLED -> Stage.CANCELLED;
              };
        };
    return new PollState(
        stage, snapshot.schedule().hasOpened() ? snapshot.getElectionKey() : Optional.empty());
  }

  static PollState decode(ByteReader reader) {
    int stageValue = reader.readUint8();
    if (stageValue >= STAGES.size()) {
      throw new MalformedDataException("unknown poll stage " + stageValue);
    }
    return new PollState(STAGES.get(stageValue), reader.readOptional(Point::decode));
  }

  public boolean hasClosed() {
    return stage == Stage.CLOSED || hasOutcome();
  }

  public boolean hasOutcome() {
    return stage == Stage.COUNTED || stage == Stage.NOT_COUNTED || stage == Stage.CANCELLED;
  }

  void encode(ByteWriter writer) {
    writer
        .writeUint8(STAGES.indexOf(stage))
        .writeOptional(electionKey, (output, key) -> key.encode(output));
  }
}
