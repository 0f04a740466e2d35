package org.mixvote.transport.http;

import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.SslProvider;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.SSLEngineOptions;
import io.vertx.core.spi.tls.DefaultSslContextFactory;
import io.vertx.core.spi.tls.SslContextFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.KeyManagerFactory;
import org.mixvote.common.Directories;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** BoringSSL for a public listener, whose handshakes cost a fraction of the JDK's. */
public final class NativeTls {
  private static final Logger LOGGER = LoggerFactory.getLogger(NativeTls.class);

  private static final class EngineOptions extends SSLEngineOptions {
    @Override
    public SSLEngineOptions copy() {
      return new EngineOptions();
    }

    @Override
    public SslContextFactory sslContextFactory() {
      // TLS 1.3 resumes with tickets, which need no cache.
      return new DefaultSslContextFactory(
          SslProvider.OPENSSL, /* sslSessionCacheEnabled= */ false) {
        // Without the cache, each handshake encodes and parses the chain and the key.
        @Override
        public SslContextFactory keyMananagerFactory(KeyManagerFactory keys) {
          return super.keyMananagerFactory(new OpenSslCachingX509KeyManagerFactory(keys));
        }
      };
    }
  }

  private NativeTls() {}

  /**
   * Makes {@code options} use BoringSSL. If its library does not load, it warns and leaves the
   * JDK's provider.
   *
   * @param extractionDirectory a scratch directory that is not mounted {@code noexec}, as the
   *     temporary one may be. It is deleted
   */
  public static synchronized void configureServer(
      HttpServerOptions options, Path extractionDirectory) throws IOException {
    // Netty reads these once. Its tasks would only add a pass through the engine for each callback.
    System.setProperty("io.netty.handler.ssl.openssl.useTasks", "false");
    System.setProperty("io.netty.native.workdir", extractionDirectory.toAbsolutePath().toString());
    Files.createDirectories(extractionDirectory);
    try {
      if (OpenSsl.isAvailable()) {
        options.setSslEngineOptions(new EngineOptions());
        // Forward secrecy and authenticated encryption, in TLS 1.2 too.
        Http2SecurityUtil.CIPHERS.forEach(options::addEnabledCipherSuite);
      } else {
        LOGGER.warn(
            "BoringSSL did not load, so the JDK's TLS serves about half as many voters: {}",
            OpenSsl.unavailabilityCause().toString());
      }
    } finally {
      Directories.deleteDirectory(extractionDirectory);
    }
  }
}
