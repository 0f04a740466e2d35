package org.mixvote.trustee.relay;

import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.TrusteeId;
import org.mixvote.transport.NodeTls;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Request;

/** Authenticates requests on a node listener. */
public final class TrusteeRequests {
  private TrusteeRequests() {}

  /** Returns the trustee whose key the TLS handshake proved, or throws an error with status 403. */
  public static TrusteeId identifySender(Manifest manifest, Request request) {
    return request
        .getTlsSession()
        .flatMap(NodeTls::findPeerKey)
        .flatMap(manifest::findTrustee)
        .orElseThrow(
            () ->
                new HttpStatusException(
                    403, "unauthorized", "only trustees may upload or relay blobs"));
  }
}
