package org.mixvote.trustee.pipeline;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.mixvote.crypto.elgamal.CiphertextList;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.election.testing.ElectionDriver;
import org.mixvote.election.testing.TestElection;
import org.mixvote.election.verification.ProvingTrustees;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;

/** A closed election of 10 ballots, 4 replicas and 5 mixers, and one trustee's pipeline. */
class PipelineFixture {
  static final int MIXER_COUNT = 5;
  static final int BALLOT_COUNT = 10;
  static final TestElection ELECTION = new TestElection(4, MIXER_COUNT, 12);
  static final Manifest MANIFEST = ELECTION.getManifest();
  private static final List<byte[]> CLOSED_LOG = castBallotsAndClose();

  final ElectionDriver driver = new ElectionDriver(ELECTION, CLOSED_LOG);
  final ProvingTrustees trustees = new ProvingTrustees(ELECTION, driver);
  final List<BlobReference> openedBlobs = new CopyOnWriteArrayList<>();
  volatile BlobReader blobs = trustees;
  final CascadePipeline pipeline =
      new CascadePipeline(MANIFEST, TrusteeId.ofReplica(0), this::openBlob, Optional.empty());

  Blob openBlob(BlobReference reference) throws IOException {
    openedBlobs.add(reference);
    return blobs.openBlob(reference);
  }

  static CiphertextList swapPoints(CiphertextList input) {
    return new CiphertextList(input.second(), input.first());
  }

  private static List<byte[]> castBallotsAndClose() {
    ElectionDriver driver = new ElectionDriver(ELECTION);
    driver.openPolls();
    IntStream.range(0, BALLOT_COUNT).forEach(rollIndex -> driver.castBallot(rollIndex, 1));
    driver.closePolls();
    return driver.getLog();
  }
}
