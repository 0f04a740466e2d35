package org.mixvote.trustee.node;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;

/**
 * What a node tells the other trustees about itself.
 *
 * @param ready whether it is healthy and serves its peers and clients
 * @param lacksBlobs see {@link AdminExtension#lacksBlobs}
 * @param alarm the name of the check that has stopped its trustee
 * @param timeMs the time of its own clock
 * @param requesterRunsTwice whether two processes with the requester's key have probed this node
 * @param requesterOverdue whether the election waits for the requester, which is behind schedule
 * @param linkRateMbps see {@link AdminExtension#findLinkRateMbps}
 */
public record NodeReport(
    String release,
    boolean ready,
    @Nullable Boolean lacksBlobs,
    @Nullable String alarm,
    long timeMs,
    @Nullable Boolean requesterRunsTwice,
    @Nullable Boolean requesterOverdue,
    @Nullable Integer linkRateMbps) {
  static final String PATH = "/health";
  static final String START_NONCE_PARAMETER = "start_nonce";
  static final String LAST_REPLY_PARAMETER = "last_reply_ms";
  static final int MAXIMUM_BYTE_COUNT = 1024;

  /** Replicas publish these values, so a peer must not be able to write sentences in them. */
  private static final Pattern IDENTIFIER = Pattern.compile("[\\w.+-]{1,48}");

  public NodeReport {
    if (!IDENTIFIER.matcher(release).matches()
        || (alarm != null && !IDENTIFIER.matcher(alarm).matches())) {
      throw new MalformedDataException("release and alarm must match " + IDENTIFIER);
    }
  }
}
