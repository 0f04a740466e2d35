package org.mixvote.transport.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.vertx.core.http.HttpClientOptions;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.mixvote.common.Hash;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.NodeTls;

class Http2TransferTest {
  private static final int CONCURRENT_REQUEST_COUNT = 8;
  private static final int MAXIMUM_BYTE_COUNT = 70_000;

  /** Bodies around the channel's high-water mark of 64 KiB change its writability most often. */
  @Test
  void noBodyStallsWhileWritabilityChanges() throws Exception {
    try (TestListener server = new TestListener()) {
      SigningKey key = TestListener.KEYS.getFirst();
      server.router.addPost(
          "/echo",
          MAXIMUM_BYTE_COUNT,
          new RequestLimit("echo", 100),
          request ->
              CompletableFuture.supplyAsync(
                  () ->
                      Response.ofBytes(new byte[(int) request.getLongQueryParameter("size", 0)])));
      server.startListener(TestListener.createNodeOptions());
      HttpClientOptions options =
          new NodeTls(key, Hash.compute())
              .configureClient(new HttpClientOptions(), key.getVerifyingKey());
      URI url = URI.create("https://127.0.0.1:" + server.listener.getPort());
      try (HttpEndpoint endpoint =
          HttpEndpoint.openNode(server.vertx, url, options, CONCURRENT_REQUEST_COUNT)) {
        Deque<CompletableFuture<Response>> responses = new ArrayDeque<>();
        Random random = new Random(1);
        for (int index = 0; index < 2000; index++) {
          int byteCount = random.nextInt(60_000, MAXIMUM_BYTE_COUNT);
          byte[] body = new byte[index < 500 ? byteCount : 0];
          responses.add(
              endpoint.post(
                  "/echo?size=" + byteCount, body, MAXIMUM_BYTE_COUNT, Duration.ofSeconds(30)));
          if (responses.size() == CONCURRENT_REQUEST_COUNT) {
            assertThat(responses.remove().join().getBody().length).isGreaterThanOrEqualTo(60_000);
          }
        }
      }
    }
  }
}
