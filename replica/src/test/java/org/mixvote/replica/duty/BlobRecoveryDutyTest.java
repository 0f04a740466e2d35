package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.mixvote.election.state.cascade.CascadeStatus;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.blob.StoredBlob;

class BlobRecoveryDutyTest extends TrusteeFixture {
  @Test
  void authorRecomputesEachBlobThatWasLostBeforeItsEntry() throws Exception {
    Set<BlobReference> lostBlobs = ConcurrentHashMap.newKeySet();
    Interceptor mixer = getInterceptor(MIXERS.getFirst());
    mixer.messageFault =
        message -> {
          for (StoredBlob blob : message.getBlobs()) {
            lostBlobs.add(blob.reference());
            board.deleteBlob(blob.reference());
          }
          return message;
        };
    startTrusteesExcept();
    runVoting();

    awaitCorrectResult();

    assertThat(getCascade().getStatus(MIXERS.getFirst())).isEqualTo(CascadeStatus.ACCEPTED);
    assertThat(lostBlobs).hasSize(5).containsAll(mixer.uploads);
  }
}
