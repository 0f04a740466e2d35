package org.mixvote.board.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.mixvote.board.environment.ReplicaContext;
import org.mixvote.board.ledger.Ledger;
import org.mixvote.board.message.BlockRequest;
import org.mixvote.board.message.BlockResponse;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.EntryBatch;

/** Serves decided blocks, certified by a checkpoint or not, at a bounded rate for each peer. */
public final class BlockServer {
  private static final long RESPONSE_INTERVAL_MILLIS = 100;

  private final ReplicaContext context;
  private final Ledger ledger;
  private final Map<Integer, BlockRequest> requestsByPeer = new TreeMap<>();
  private final long[] nextResponseMillis;

  public BlockServer(ReplicaContext context, Ledger ledger) {
    this.context = context;
    this.ledger = ledger;
    this.nextResponseMillis = new long[context.getReplicaCount()];
  }

  public void onRequest(int peerIndex, BlockRequest request) {
    requestsByPeer.put(peerIndex, request);
  }

  public void runStep() {
    requestsByPeer.entrySet().removeIf(request -> tryRespond(request.getKey(), request.getValue()));
  }

  private boolean tryRespond(int peerIndex, BlockRequest request) {
    if (!context.pollDeadline(nextResponseMillis[peerIndex])) {
      return false;
    }
    context.getHost().sendMessage(peerIndex, new BlockResponse(readBlocks(request.firstHeight())));
    nextResponseMillis[peerIndex] = context.getNowMillis() + RESPONSE_INTERVAL_MILLIS;
    return true;
  }

  private List<CertifiedBlock> readBlocks(long firstHeight) {
    List<CertifiedBlock> blocks = new ArrayList<>();
    EntryBatch batch = new EntryBatch(BlockResponse.TARGET_ENTRY_COUNT);
    long blockCount = Math.min(ledger.getHeight() - firstHeight, BlockResponse.MAXIMUM_BLOCK_COUNT);
    while (blocks.size() < blockCount && batch.hasCapacity()) {
      CertifiedBlock decided = context.getStore().readBlock(firstHeight + blocks.size());
      decided.block().getEntries().forEach(batch::add);
      blocks.add(decided);
    }
    return blocks;
  }
}
