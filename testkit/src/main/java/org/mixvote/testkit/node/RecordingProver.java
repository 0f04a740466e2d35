package org.mixvote.testkit.node;

import java.util.Optional;
import java.util.function.BiConsumer;
import org.mixvote.common.Hash;
import org.mixvote.crypto.decryption.ProvenShare;
import org.mixvote.crypto.elgamal.ListHandle;
import org.mixvote.crypto.records.IndexRange;
import org.mixvote.crypto.records.RecordSource;
import org.mixvote.crypto.shuffle.ShuffleFactors;
import org.mixvote.election.state.ceremony.Ceremony;
import org.mixvote.math.PointArray;
import org.mixvote.testkit.fault.Operation;
import org.mixvote.trustee.prover.ShuffleDraft;
import org.mixvote.trustee.prover.ShuffleSecrets;
import org.mixvote.trustee.prover.TrusteeProver;

/** Notes from which list, and with which factors, each blob was actually computed. */
final class RecordingProver extends ForwardingProver {
  RecordingProver(TrusteeProver delegate, NodeContext context) {
    super(delegate, context);
  }

  @Override
  public ShuffleDraft shuffleList(ShuffleSecrets secrets, ListHandle input) {
    ShuffleDraft draft = delegate.shuffleList(secrets, input);
    Hash inputHash = computeBlobId(input.toRecords());
    Integer generation =
        secrets instanceof ShuffleSecrets.TereliusWikstrom(ShuffleFactors factors)
            ? factors.getGeneration()
            : null;
    BiConsumer<String, RecordSource> recorder =
        (purpose, records) ->
            context.recordOrigin(
                computeBlobId(records),
                new NodeContext.BlobOrigin(Operation.SHUFFLE, purpose, inputHash, generation));
    recorder.accept("shuffle_output", draft.output());
    return new ShuffleDraft(
        draft.output(),
        draft.seed(),
        outputHash -> {
          ShuffleDraft.Proof proof = draft.prover().apply(outputHash);
          recorder.accept("shuffle_reply", proof.reply());
          return proof;
        });
  }

  @Override
  public Optional<PointArray> computeSharePoints(
      Ceremony ceremony, ListHandle list, IndexRange range) {
    return delegate.computeSharePoints(ceremony, list, range);
  }

  @Override
  public ProvenShare proveShare(
      Ceremony ceremony, ListHandle list, IndexRange shard, RecordSource points) {
    ProvenShare share = delegate.proveShare(ceremony, list, shard, points);
    context.recordOrigin(
        computeBlobId(share.share()),
        new NodeContext.BlobOrigin(
            Operation.DECRYPTION_SHARE, "decryption_share", computeBlobId(list.toRecords()), null));
    return share;
  }
}
