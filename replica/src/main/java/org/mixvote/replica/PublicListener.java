package org.mixvote.replica;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.mixvote.election.participant.Address;
import org.mixvote.replica.api.ReplicaApi;
import org.mixvote.transport.Futures;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.NativeTls;
import org.mixvote.trustee.node.ReloadedValue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listener for voters and auditors. It follows a renewed certificate without a restart. */
final class PublicListener implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PublicListener.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  private final HttpListener listener;
  private final Optional<ReloadedValue<PublicCertificate.Content>> certificate;

  private final CertificateValidator validator;

  private PublicListener(
      HttpListener listener,
      Optional<ReloadedValue<PublicCertificate.Content>> certificate,
      CertificateValidator validator) {
    this.validator = validator;
    this.listener = listener;
    this.certificate = certificate;
  }

  static PublicListener start(
      Vertx vertx,
      ReplicaConfiguration configuration,
      CertificateValidator validator,
      ReplicaApi api)
      throws IOException {
    Address address = configuration.getOwnAddresses().publicListener();
    Optional<PublicCertificate> files = configuration.publicCertificate();
    ListenerLimits limits =
        ListenerLimits.createPublic(configuration.manifest().getTrustees().size());
    HttpServerOptions options =
        new HttpServerOptions().setHost(address.host()).setPort(address.port());
    Optional<ReloadedValue<PublicCertificate.Content>> certificate = Optional.empty();
    if (files.isPresent()) {
      certificate =
          Optional.of(
              new ReloadedValue<>(
                  files.get().certificateChainFile().toString(), files.get()::readContent));
      options.setSsl(true).setKeyCertOptions(certificate.get().getValue().toOptions());
      NativeTls.configureServer(
          options, Replica.getBoardDirectory(configuration.dataDirectory()).resolve("native"));
    }
    HttpListener listener =
        Futures.await(
            HttpListener.start(
                vertx, options, api.getPublicRouter(), limits, configuration.trustedProxies()));
    certificate.ifPresent(
        value ->
            value.startPolling(
                renewed -> {
                  validator.requireNoNewDefect(
                      value.getValue().certificates(), renewed.certificates());
                  listener.replaceCertificate(renewed.toOptions());
                }));
    api.addCounter("open_connections", listener::getOpenConnectionCount);
    api.addCounters("refused_connections", listener::getRefusalCounts);
    PublicListener started = new PublicListener(listener, certificate, validator);
    started
        .listCertificateDefects()
        .forEach(defect -> LOGGER.warn("clients may refuse the certificate: {}", defect));
    return started;
  }

  /** Returns the present defects of the certificate in use. */
  Collection<String> listCertificateDefects() {
    return certificate
        .map(value -> validator.findDefects(value.getValue().certificates()).values())
        .orElse(List.of());
  }

  Optional<Instant> findCertificateExpiry() {
    return certificate.map(value -> validator.computeExpiry(value.getValue().certificates()));
  }

  boolean hasExpiredCertificate() {
    return findCertificateExpiry().filter(validator.clock().instant()::isAfter).isPresent();
  }

  boolean isCertificateStale() {
    return certificate.filter(ReloadedValue::isStale).isPresent();
  }

  void drainRequests() throws InterruptedIOException {
    listener.drainRequests(DRAIN_TIMEOUT);
  }

  @Override
  public void close() {
    certificate.ifPresent(ReloadedValue::close);
    listener.close();
  }
}
