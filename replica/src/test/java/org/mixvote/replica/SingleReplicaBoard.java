package org.mixvote.replica;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Clock;
import org.mixvote.board.Board;
import org.mixvote.board.BoardOptions;
import org.mixvote.board.state.BoardTimeouts;
import org.mixvote.board.state.StateMachine;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.state.ElectionState;
import org.mixvote.election.testing.TestElection;

/** Opens the board of an election with one replica, over a new state. */
public final class SingleReplicaBoard {
  private SingleReplicaBoard() {}

  public static Board openBoard(TestElection election, Path directory) throws IOException {
    return openBoard(
        election,
        directory,
        new ElectionStateMachine(
            new ElectionState(election.getManifest(), election.getRoll()), _ -> {}));
  }

  public static Board openBoard(TestElection election, Path directory, StateMachine stateMachine)
      throws IOException {
    Manifest manifest = election.getManifest();
    InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    BoardOptions options =
        new BoardOptions(
            directory,
            manifest.getLogIdentity(),
            0,
            election.getKey(TrusteeId.ofReplica(0)).getSigningKey(),
            BoardTimeouts.DEFAULT,
            Clock.systemUTC(),
            address,
            _ -> address);
    return Board.open(options, stateMachine);
  }
}
