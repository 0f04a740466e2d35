package org.mixvote.cli;

import io.vertx.core.Vertx;
import io.vertx.core.logging.SLF4JLogDelegateFactory;
import java.net.URI;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;

/**
 * Initializes a client's libraries on other cores while the arguments are parsed. Loading classes
 * is most of a short command's time (journal/decisions/command-start-up.md). It opens no
 * connection.
 */
final class ClientPreloader {
  private ClientPreloader() {}

  static void startPreloading() {
    // This class replaces System.err during its initialization. On another thread, that would let
    // the parser capture the replacement, which discards every error message.
    var _ = new SLF4JLogDelegateFactory();
    Thread.Builder threads = Thread.ofPlatform().daemon().name("preloader-", 0);
    threads.start(ClientPreloader::loadHttpClient);
    threads.start(Manifest::prepareDecoder);
  }

  private static void loadHttpClient() {
    Vertx vertx = VertxFactory.createVertx(1);
    HttpEndpoint.openMultiplexed(vertx, URI.create("http://localhost")).close();
    vertx.close();
  }
}
