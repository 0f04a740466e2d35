package org.mixvote.board.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.mixvote.board.environment.PeerTable;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.mempool.Preverifier;
import org.mixvote.board.message.Block;
import org.mixvote.board.message.BlockRequest;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.VotePhase;
import org.mixvote.board.state.Entry;

/** Fetches decided blocks, in rotation, from the peers that claim a greater height. */
public final class BlockFetcher {
  /** A peer that does not deliver is skipped for this many request timeouts. */
  private static final int PENALTY_TIMEOUT_COUNT = 8;

  /** A lag of one block is normal for this fraction of the round timeout. */
  private static final int GRACE_DIVISOR = 4;

  private final ReplicaContext context;
  private final Ledger ledger;
  private final PeerTable peers;
  private final Preverifier preverifier;
  private final Consumer<List<CertifiedBlock>> appender;
  private final BiConsumer<Integer, Block> conflictListener;
  private final long[] penaltyEndMillis;
  private boolean isPreverifying;
  private int requestedPeerIndex;
  private long requestedHeight;
  private boolean isAwaitingResponse;
  private long responseDeadlineMillis;
  private long laggingHeight = -1;
  private long lagStartMillis;

  /**
   * Creates a fetcher that passes consecutive blocks that follow the log to {@code appender}, and a
   * decided block of another log, with its sender, to {@code conflictListener}.
   */
  public BlockFetcher(
      ReplicaContext context,
      Ledger ledger,
      PeerTable peers,
      Preverifier preverifier,
      Consumer<List<CertifiedBlock>> appender,
      BiConsumer<Integer, Block> conflictListener) {
    this.context = context;
    this.ledger = ledger;
    this.peers = peers;
    this.preverifier = preverifier;
    this.appender = appender;
    this.conflictListener = conflictListener;
    this.penaltyEndMillis = new long[context.getReplicaCount()];
  }

  public void onResponse(int peerIndex, BlockResponse response) {
    boolean isRequested = isAwaitingResponse && peerIndex == requestedPeerIndex;
    List<CertifiedBlock> blocks = verifyResponse(peerIndex, response);
    if (isRequested && blocks.size() > 1) {
      preverifyAndAppend(blocks);
    } else {
      appender.accept(blocks);
    }
  }

  /**
   * One batch for all entries costs less than one for each small block, and the state machine
   * memoizes it. Failures are ignored, because an entry can depend on an earlier one of these
   * blocks.
   */
  private void preverifyAndAppend(List<CertifiedBlock> blocks) {
    List<Entry> entries =
        blocks.stream().flatMap(decided -> decided.block().getPayload().stream()).toList();
    isPreverifying = true;
    context
        .getHost()
        .runInBackground(
            () -> preverifier.findInvalidEntries(entries),
            _ -> {
              isPreverifying = false;
              appender.accept(
                  blocks.stream()
                      .filter(decided -> decided.block().getHeight() >= ledger.getHeight())
                      .toList());
            });
  }

  /** Returns the blocks of {@code response} that follow the log and have valid certificates. */
  private List<CertifiedBlock> verifyResponse(int peerIndex, BlockResponse response) {
    List<CertifiedBlock> blocks = new ArrayList<>();
    for (CertifiedBlock decided : response.blocks()) {
      if (decided.block().getHeight() == ledger.getHeight() + blocks.size()) {
        int signatureCount = decided.signatures().size();
        if (!context.tryChargeSignatures(peerIndex, signatureCount)
            || !context.isValidCertificate(VotePhase.COMMIT, decided)) {
          break;
        }
        if (blocks.isEmpty() && !ledger.isExtendedBy(decided.block())) {
          conflictListener.accept(peerIndex, decided.block());
          break;
        }
        blocks.add(decided);
        context.refundSignatures(peerIndex, signatureCount);
      }
    }
    if (!blocks.isEmpty()) {
      penaltyEndMillis[peerIndex] = 0;
    }
    if (isAwaitingResponse && peerIndex == requestedPeerIndex) {
      isAwaitingResponse = false;
      if (ledger.getHeight() + blocks.size() == requestedHeight) {
        penalizeRequestedPeer();
      }
    }
    return blocks;
  }

  /** If {@code bypassesLeader}, no proposal is expected, so a lag of one block counts at once. */
  public void runStep(boolean bypassesLeader) {
    if (isPreverifying) {
      return;
    }
    if (isAwaitingResponse) {
      if (!context.pollDeadline(responseDeadlineMillis)) {
        return;
      }
      isAwaitingResponse = false;
      penalizeRequestedPeer();
    }
    for (int offset = 1; offset <= context.getReplicaCount(); offset++) {
      int peerIndex = (requestedPeerIndex + offset) % context.getReplicaCount();
      if (pollPeer(peerIndex, bypassesLeader)) {
        sendRequest(peerIndex);
        return;
      }
    }
  }

  /** Returns whether a request to {@code peerIndex} is due. */
  private boolean pollPeer(int peerIndex, boolean bypassesLeader) {
    long missingBlockCount = peers.getHeight(peerIndex) - ledger.getHeight();
    if (missingBlockCount <= 0 || !peers.isReachable(peerIndex)) {
      return false;
    }
    if (laggingHeight != ledger.getHeight()) {
      laggingHeight = ledger.getHeight();
      lagStartMillis = context.getNowMillis();
    }
    long graceMillis =
        missingBlockCount == 1 && !bypassesLeader ? getTimeoutMillis() / GRACE_DIVISOR : 0;
    return context.pollDeadline(
        Math.max(lagStartMillis + graceMillis, penaltyEndMillis[peerIndex]));
  }

  private void sendRequest(int peerIndex) {
    requestedPeerIndex = peerIndex;
    requestedHeight = ledger.getHeight();
    isAwaitingResponse = true;
    responseDeadlineMillis = context.getNowMillis() + getTimeoutMillis();
    context.getHost().sendMessage(peerIndex, new BlockRequest(requestedHeight));
  }

  private void penalizeRequestedPeer() {
    penaltyEndMillis[requestedPeerIndex] =
        context.getNowMillis() + PENALTY_TIMEOUT_COUNT * getTimeoutMillis();
  }

  private long getTimeoutMillis() {
    return context.getTimeouts().roundTimeoutMillis();
  }
}
