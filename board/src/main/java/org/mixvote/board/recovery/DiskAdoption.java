package org.mixvote.board.recovery;

import org.mixvote.board.environment.BoardStore;
import org.mixvote.board.environment.DiskStatus;
import org.mixvote.board.environment.VoteRecord;
import org.mixvote.board.message.CertifiedBlock;
import org.mixvote.board.message.VoteStatement;
import org.mixvote.board.state.DiskProgress;

/** The operators' way back from the loss of more than f disks, when no nonce can be logged. */
public final class DiskAdoption {
  private DiskAdoption() {}

  /**
   * Makes a copy of another replica's disk usable for voting at once. It keeps the donor's prepared
   * block, and starts above the donor's round.
   *
   * <p>This is safe only if all replicas are stopped, the survivors are honest, and the donor is
   * the survivor with the greatest {@link DiskProgress}: then the copy holds every block that may
   * have been decided.
   */
  public static void adoptCopy(BoardStore store) {
    long height = store.getBlockCount();
    VoteRecord donorRecord = store.readVoteRecord();
    store.writeVoteRecord(
        donorRecord.height() == height
            ? donorRecord.withRound(donorRecord.round() + 1)
            : VoteRecord.ofHeight(height));
    // A lost vote can be at this height, in a certificate that only a damaged disk holds.
    store.writeDiskStatus(new DiskStatus(true, height + 1));
    store.sync();
  }

  public static DiskProgress readProgress(BoardStore store) {
    long height = store.getBlockCount();
    int preparedRound =
        store
            .readVoteRecord()
            .prepared()
            .filter(prepared -> prepared.block().getHeight() == height)
            .map(CertifiedBlock::round)
            .orElse(VoteStatement.NO_ROUND);
    return new DiskProgress(height, preparedRound, store.readDiskStatus().isIntact());
  }
}
