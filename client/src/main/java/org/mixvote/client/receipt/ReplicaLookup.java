package org.mixvote.client.receipt;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.mixvote.client.voting.BallotReceipt;
import org.mixvote.client.voting.CredentialView;
import org.mixvote.client.voting.TrackingCode;
import org.mixvote.client.voting.VoterClient;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.transport.Futures;

/** Answers voters from the statements of f + 1 running replicas, each within {@code timeout}. */
public record ReplicaLookup(VoterClient client, Duration timeout) implements BallotLookup {
  @Override
  public Manifest getManifest() {
    return client.getManifest();
  }

  @Override
  public CredentialView readCredential(int rollIndex) throws IOException {
    return Futures.await(client.fetchCredential(rollIndex, timeout));
  }

  @Override
  public Optional<BallotReceipt> findBallot(TrackingCode code) throws IOException {
    return Futures.await(client.findBallot(code, timeout));
  }

  @Override
  public ReceiptCheck checkReceipt(BallotReceipt receipt) throws IOException {
    return Futures.await(new ReceiptChecker(client).checkReceipt(receipt, timeout));
  }
}
