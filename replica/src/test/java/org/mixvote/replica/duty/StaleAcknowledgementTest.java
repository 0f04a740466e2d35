package org.mixvote.replica.duty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.mixvote.election.entry.CommitmentMessage;
import org.mixvote.election.entry.ReadyMessage;
import org.mixvote.election.entry.TrusteeMessage;

/** While an entry cannot be logged, the replicas that acknowledged its blobs may be restored. */
class StaleAcknowledgementTest extends TrusteeFixture {
  @Test
  void blobsAreUploadedAgainBeforeALateSubmission() throws Exception {
    Interceptor mixer = getInterceptor(MIXERS.getFirst());
    mixer.isWithheld =
        message ->
            (message instanceof CommitmentMessage || message instanceof ReadyMessage)
                && !hasUploadedAgain(mixer, message);
    startTrusteesExcept();

    runVoting();
    awaitCorrectResult();

    assertThat(getCascade().findShuffle(MIXERS.getFirst())).isPresent();
    assertThat(getInterceptor(MIXERS.getLast()).uploads).doesNotHaveDuplicates();
  }

  private static boolean hasUploadedAgain(Interceptor trustee, TrusteeMessage message) {
    return message.getBlobs().stream()
        .allMatch(blob -> Collections.frequency(trustee.uploads, blob.reference()) > 1);
  }
}
