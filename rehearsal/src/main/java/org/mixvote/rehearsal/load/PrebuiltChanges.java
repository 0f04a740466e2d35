package org.mixvote.rehearsal.load;

import java.util.Arrays;
import java.util.List;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.entry.ReissueEntry;
import org.mixvote.election.entry.RevocationEntry;
import org.mixvote.election.entry.RevocationReason;
import org.mixvote.election.entry.RollChangeEntry;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.math.Parallelism;
import org.mixvote.math.Point;
import org.mixvote.rehearsal.setup.VoterCredentials;
import org.mixvote.rehearsal.workload.Action;

/** The entry of every {@code revoke} and {@code reissue} row, signed before the clock starts. */
public final class PrebuiltChanges {
  private final int[] rows;
  private final List<byte[]> entries;

  public PrebuiltChanges(RowPlan plan, VoterCredentials credentials) {
    rows = plan.streamChangeRows().toArray();
    entries =
        Parallelism.mapIndexes(
            rows.length, index -> signChange(plan, credentials, rows[index]).toEntry());
  }

  byte[] getEntry(int changeRow) {
    return entries.get(Arrays.binarySearch(rows, changeRow));
  }

  private static RollChangeEntry signChange(RowPlan plan, VoterCredentials credentials, int row) {
    Manifest manifest = credentials.manifest();
    int voter = plan.getWorkload().getVoter(row);
    Point key =
        Point.decode(credentials.deriveKey(voter, plan.getReissueCount(row)).getPublicKeyBytes());
    if (plan.getWorkload().getAction(row) == Action.REISSUE) {
      return new ReissueEntry(
          voter,
          key,
          credentials.registrars().stream()
              .map(registrar -> registrar.signReissue(manifest, voter, key))
              .toList());
    }
    if (!manifest.getRules().allowsRevocations()) {
      throw new MalformedDataException("the action revoke needs manifest version 4");
    }
    RevocationReason reason = RevocationReason.INELIGIBLE;
    return new RevocationEntry(
        voter,
        key,
        reason,
        credentials.registrars().stream()
            .map(registrar -> registrar.signRevocation(manifest, voter, key, reason))
            .toList());
  }
}
