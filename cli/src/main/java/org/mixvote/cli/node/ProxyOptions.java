package org.mixvote.cli.node;

import java.util.ArrayList;
import java.util.List;
import org.mixvote.transport.admission.TrustedProxies;
import picocli.CommandLine.Option;

/** The reverse proxies in front of a replica's public listener. */
final class ProxyOptions {
  @Option(
      names = "--trusted-proxy",
      paramLabel = "NETWORK",
      description =
          "The address or network of a reverse proxy that states its clients' addresses; repeatable.")
  List<String> networks = new ArrayList<>();

  @Option(
      names = "--proxy-header",
      paramLabel = "NAME",
      description = "How it states them: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  TrustedProxies.Header header = TrustedProxies.Header.X_FORWARDED_FOR;

  TrustedProxies parseProxies() {
    return TrustedProxies.parse(networks, header);
  }
}
