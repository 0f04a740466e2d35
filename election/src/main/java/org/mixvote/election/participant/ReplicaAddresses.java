package org.mixvote.election.participant;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.UrlAuthority;

/**
 * The endpoints of one replica.
 *
 * @param publicUrl the base URL that voters and auditors use
 * @param publicListener the local address that serves {@code publicUrl}
 * @param node the endpoint for trustees
 * @param consensus the endpoint for the other replicas
 * @param admin the loopback endpoint for the operator, if any
 * @param bindHost the local host of {@code node} and {@code consensus}, if it is not their own
 */
public record ReplicaAddresses(
    URI publicUrl,
    Address publicListener,
    Address node,
    Address consensus,
    @Nullable Address admin,
    @Nullable String bindHost) {
  public ReplicaAddresses(
      URI publicUrl,
      Address publicListener,
      Address node,
      Address consensus,
      @Nullable Address admin) {
    this(publicUrl, publicListener, node, consensus, admin, null);
  }

  public ReplicaAddresses {
    boolean isHttp = "http".equals(publicUrl.getScheme()) || "https".equals(publicUrl.getScheme());
    if (!isHttp || UrlAuthority.find(publicUrl).isEmpty()) {
      throw new MalformedDataException(
          "public_url is '" + publicUrl + "', expected an http or https URL with a host");
    }
  }

  public Address getConsensusListener() {
    return consensus.toListener(bindHost);
  }
}
