package org.mixvote.crypto.decryption;

import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordLayout;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.math.MultiScalarMultiplication;
import org.mixvote.math.Point;
import org.mixvote.math.PointArray;

/** Decodes one share segment by segment, in order, and accumulates the sums of its proof. */
final class ShareReader {
  private final AuthoredShare share;
  private final int ballotCount;
  private final ShareStatement statement;
  private final MessageDigest digest = Hash.createDigest();
  private Point weightedBase = Point.IDENTITY;
  private Point weightedShare = Point.IDENTITY;
  private @Nullable VerificationException encodingDefect;

  ShareReader(AuthoredShare share, int ballotCount, Hash listHash) {
    Hash shareHash = share.published().proof().shareHash();
    this.share = share;
    this.ballotCount = ballotCount;
    this.statement =
        ShareStatement.of(share.authorContext(), share.verificationKey(), listHash, shareHash);
  }

  /** Decodes the next segment into {@code target}, which is undefined if the share is malformed. */
  void readSegment(IndexRange segment, PointArray firstPoints, PointArray target) {
    if (encodingDefect != null) {
      return;
    }
    RecordSource source = share.published().share();
    try {
      RecordLayout.DECRYPTION_SHARE.requireLayout(source, ballotCount);
      for (IndexRange batch : IndexRange.splitIntoBatches(segment.size())) {
        byte[] records = source.readRecords(segment.from() + batch.from(), batch.size());
        digest.update(records);
        batch.slice(target).decode(records, 0, Point.BYTE_COUNT);
      }
    } catch (MalformedDataException exception) {
      encodingDefect =
          new VerificationException(
              "share.encoding",
              "counting from record " + segment.from() + ": " + exception.getMessage());
      return;
    }
    List<Point> sums =
        MultiScalarMultiplication.computeAll(
            List.of(firstPoints, target), statement.deriveWeights(segment));
    weightedBase = weightedBase.add(sums.get(0));
    weightedShare = weightedShare.add(sums.get(1));
  }

  /** Returns why the share is invalid, once all segments have been read. */
  Optional<VerificationException> findDefect() {
    if (encodingDefect != null) {
      return Optional.of(encodingDefect);
    }
    DecryptionProof proof = share.published().proof();
    Hash shareHash = Hash.fromBytes(digest.digest());
    if (!shareHash.equals(proof.shareHash())) {
      return Optional.of(
          new VerificationException(
              "share.hash",
              "the records hash to " + shareHash + ", the proof names " + proof.shareHash()));
    }
    try {
      Point key = share.verificationKey();
      proof.equality().verify("share.proof", statement.hash(), key, weightedBase, weightedShare);
      return Optional.empty();
    } catch (VerificationException defect) {
      return Optional.of(defect);
    }
  }
}
