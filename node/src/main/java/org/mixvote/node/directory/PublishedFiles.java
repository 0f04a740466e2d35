package org.mixvote.node.directory;

import io.vertx.core.Vertx;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.UrlAuthority;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.json.Json;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.election.participant.Role;
import org.mixvote.transport.VertxFactory;
import org.mixvote.transport.http.DownloadRetrier;
import org.mixvote.transport.http.Downloader;
import org.mixvote.transport.http.HttpEndpoint;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.ResponseSizeException;

/**
 * Downloads a node's public files from the directory in which the officials publish them. The
 * election id authenticates the manifest and the roll, and each node signs its addresses. Closing
 * deletes the temporary copies.
 */
public final class PublishedFiles implements Closeable {
  private static final String ADDRESSES_FILE_NAME = "addresses.json";
  private static final Set<String> LOOPBACK_HOSTS = Set.of("127.0.0.1", "localhost", "[::1]");
  private static final Duration BASE_TIMEOUT = Duration.ofSeconds(30);
  private static final int MINIMUM_BYTE_COUNT_PER_SECOND = 32 << 10;
  private static final int MAXIMUM_ROLL_HEADER_BYTE_COUNT = 64;

  private final List<Path> temporaryFiles = new ArrayList<>();
  private final DownloadRetrier retrier = new DownloadRetrier();

  /**
   * Returns {@code givenFiles} with each file that a node of {@code role} lacks. The addresses file
   * stays in {@code dataDirectory}, because the node rereads it; a pinned directory keeps its own.
   */
  public NodeSettings completeSettings(
      URI baseUrl, Role role, Path dataDirectory, Hash electionId, Map<NodeFile, Path> givenFiles)
      throws IOException {
    if (!isAuthenticUrl(baseUrl)) {
      throw new MalformedDataException("--from is " + baseUrl + ", expected an https URL");
    }
    DurableFiles.createDirectories(dataDirectory);
    Map<NodeFile, Path> files = new EnumMap<>(NodeFile.class);
    files.putAll(givenFiles);
    if (!files.containsKey(NodeFile.MANIFEST)) {
      files.put(
          NodeFile.MANIFEST,
          downloadFile(baseUrl, "manifest.json", Manifest.MAXIMUM_BYTE_COUNT, dataDirectory));
    }
    Manifest manifest = new NodeSettings(dataDirectory, electionId, files).readManifest();
    if (role == Role.REPLICA && !files.containsKey(NodeFile.ROLL)) {
      long maximumByteCount =
          manifest.getRollReference().getByteCount() + MAXIMUM_ROLL_HEADER_BYTE_COUNT;
      files.put(NodeFile.ROLL, downloadFile(baseUrl, "roll.bin", maximumByteCount, dataDirectory));
    }
    Path addressesFile = dataDirectory.resolve(ADDRESSES_FILE_NAME);
    if (files.putIfAbsent(NodeFile.ADDRESSES, addressesFile) == null
        && (Files.notExists(addressesFile)
            || Files.notExists(dataDirectory.resolve(PinnedNode.DOCUMENT_PATH)))) {
      Path download =
          downloadFile(
              baseUrl, ADDRESSES_FILE_NAME, DocumentFiles.MAXIMUM_BYTE_COUNT, dataDirectory);
      AddressBook.verifySignatures(download, manifest.getReplicas(), manifest.getMixers());
      DurableFiles.writeFile(addressesFile, Files.readAllBytes(download));
    }
    return new NodeSettings(dataDirectory, electionId, files);
  }

  @Override
  public void close() throws IOException {
    for (Path file : temporaryFiles) {
      Files.deleteIfExists(file);
    }
  }

  /** Signed addresses name no election, so whoever replaces the file could supply former ones. */
  private static boolean isAuthenticUrl(URI url) {
    return UrlAuthority.isHttpUrl(url)
        && ("https".equals(url.getScheme())
            || LOOPBACK_HOSTS.contains(UrlAuthority.ofHttpUrl(url).host()));
  }

  private Path downloadFile(URI baseUrl, String name, long maximumByteCount, Path directory)
      throws IOException {
    Path file = directory.resolve("downloaded-" + name);
    temporaryFiles.add(file);
    Vertx vertx = VertxFactory.createVertx(1);
    // A redirect must not replace TLS by a listener that any local user can open.
    try (Downloader downloader =
        new Downloader(
            vertx,
            HttpEndpoint.open(vertx, baseUrl),
            target ->
                "https".equals(target.getScheme())
                    || (isAuthenticUrl(target) && !"https".equals(baseUrl.getScheme())))) {
      return retrier.callWithRetries(
          () -> {
            Files.deleteIfExists(file);
            try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
              copyFile(downloader, baseUrl, name, maximumByteCount, output);
            }
            if (name.endsWith(".json") && !Json.isWellFormed(Files.readAllBytes(file))) {
              throw new IOException(
                  describeFailure(baseUrl, name) + ": " + Downloader.FOREIGN_BODY_MESSAGE);
            }
            return file;
          });
    } finally {
      vertx.close();
    }
  }

  private static String describeFailure(URI baseUrl, String name) {
    return "cannot download " + baseUrl.toString().replaceFirst("/?$", "/") + name;
  }

  private static void copyFile(
      Downloader downloader, URI baseUrl, String name, long maximumByteCount, OutputStream output)
      throws IOException {
    Duration timeout = BASE_TIMEOUT.plusSeconds(maximumByteCount / MINIMUM_BYTE_COUNT_PER_SECOND);
    String prefix = describeFailure(baseUrl, name);
    try {
      downloader.copyCurrentFile("/" + name, maximumByteCount, timeout, output);
    } catch (HttpStatusException status) {
      throw new IOException(
          "%s: the status is %s, expected 200 (%s)"
              .formatted(prefix, status.getStatusCode(), status.getMessage()),
          status);
    } catch (IOException failure) {
      throw failure.getCause() instanceof ResponseSizeException
          ? new IOException(prefix + ": it has more than " + maximumByteCount + " bytes", failure)
          : failure;
    }
  }
}
