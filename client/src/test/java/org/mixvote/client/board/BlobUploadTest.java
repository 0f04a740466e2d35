package org.mixvote.client.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.ReplicaSignature;
import org.mixvote.tlog.blob.MemoryBlob;
import org.mixvote.tlog.blob.StoredBlob;
import org.mixvote.tlog.key.SigningKey;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpListener;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.ListenerLimits;
import org.mixvote.transport.http.RequestLimit;
import org.mixvote.transport.http.Response;
import org.mixvote.transport.http.Router;

/** A replica that always requests the blob's only chunk, and takes a second to receive it. */
@Timeout(120)
class BlobUploadTest {
  private static final SigningKey KEY = SigningKey.generate();
  private static final Hash HASH = Hash.compute();
  private static final MemoryBlob BLOB = MemoryBlob.of(1, new byte[1]);

  private final Vertx vertx = VertxFactory.createVertx(1);
  private final AtomicInteger acknowledgementRequestCount = new AtomicInteger();

  @AfterEach
  void closeVertx() {
    vertx.close().await();
  }

  @Test
  void errorAfterATransferThatOutlastedTheRetryTimeoutIsRetried() {
    assertThat(startUpload(1).join().replicaIndex()).isZero();
    assertThat(acknowledgementRequestCount).hasValue(2);
  }

  @Test
  void chunkThatIsRequestedAgainDoesNotExtendTheRetries() {
    assertThatThrownBy(startUpload(Integer.MAX_VALUE)::join).hasMessageContaining("status 503");
    assertThat(acknowledgementRequestCount).hasValue(2);
  }

  private CompletableFuture<ReplicaSignature> startUpload(int failureCount) {
    RequestLimit limit = new RequestLimit("mock", 10);
    Response missingChunks =
        Response.ofBytes(new ByteWriter().writeUint32(1).writeUint32(0).toBytes());
    Router router =
        new Router()
            .addPut(
                "/blob/:id/0",
                1,
                limit,
                _ ->
                    CompletableFuture.supplyAsync(
                        Response::ofNoContent,
                        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)))
            .addPut(
                "/blob/:id/:file",
                1024,
                limit,
                _ -> CompletableFuture.completedFuture(missingChunks))
            .addPost("/blob/:id/acknowledgement", 0, limit, _ -> acknowledgeBlob(failureCount));
    HttpListener listener =
        HttpListener.start(
                vertx,
                new HttpServerOptions().setHost("127.0.0.1").setPort(0),
                router,
                ListenerLimits.ADMIN)
            .join();
    return BlobUpload.startSingle(
        new LogIdentity(HASH, List.of(KEY.getVerifyingKey())),
        HASH,
        new HttpCopy(
            HttpEndpoint.open(vertx, URI.create("http://127.0.0.1:" + listener.getPort()))),
        0,
        BLOB);
  }

  private CompletableFuture<Response> acknowledgeBlob(int failureCount) {
    if (acknowledgementRequestCount.incrementAndGet() <= failureCount) {
      throw new HttpStatusException(503, "overloaded", "mock");
    }
    return CompletableFuture.completedFuture(
        Response.ofBytes(
            KEY.sign(StoredBlob.buildMessage(HASH, HASH, BLOB.getReference())).toBytes()));
  }
}
