package org.mixvote.node.directory;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.participant.Role;
import org.mixvote.math.Point;

/**
 * Downloads a node's public files from the directory in which the officials publish them. The
 * election id authenticates the manifest and the roll. Closing deletes the temporary copies.
 */
public final class PublishedFiles implements Closeable {
  private static final String ADDRESSES_FILE_NAME = "addresses.json";
  private static final Set<String> LOOPBACK_HOSTS = Set.of("127.0.0.1", "localhost", "[::1]");
  private static final int TIMEOUT_MS = 30_000;
  private static final int MAXIMUM_ROLL_HEADER_BYTE_COUNT = 64;

  private final List<Path> temporaryFiles = new ArrayList<>();

  /**
   * Returns {@code givenFiles} with each file that a node of {@code role} lacks. The addresses file
   * stays in {@code dataDirectory}, because the node rereads it; a pinned directory keeps its own.
   */
  public NodeSettings completeSettings(
      URI baseUrl, Role role, Path dataDirectory, Hash electionId, Map<NodeFile, Path> givenFiles)
      throws IOException {
    // The addresses file decides where this node listens, and no hash covers it.
    if (!"https".equals(baseUrl.getScheme()) && !LOOPBACK_HOSTS.contains(baseUrl.getHost())) {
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
          (long) manifest.getRollSize() * Point.BYTE_COUNT + MAXIMUM_ROLL_HEADER_BYTE_COUNT;
      files.put(NodeFile.ROLL, downloadFile(baseUrl, "roll.bin", maximumByteCount, dataDirectory));
    }
    Path addressesFile = dataDirectory.resolve(ADDRESSES_FILE_NAME);
    if (files.putIfAbsent(NodeFile.ADDRESSES, addressesFile) == null
        && (Files.notExists(addressesFile)
            || Files.notExists(dataDirectory.resolve(PinnedNode.DOCUMENT_PATH)))) {
      Path download =
          downloadFile(
              baseUrl, ADDRESSES_FILE_NAME, DocumentFiles.MAXIMUM_BYTE_COUNT, dataDirectory);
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

  private Path downloadFile(URI baseUrl, String name, long maximumByteCount, Path directory)
      throws IOException {
    URI url = URI.create(baseUrl.toString().replaceFirst("/?$", "/") + name);
    Path file = directory.resolve("downloaded-" + name);
    temporaryFiles.add(file);
    HttpURLConnection connection = (HttpURLConnection) url.toURL().openConnection();
    connection.setConnectTimeout(TIMEOUT_MS);
    connection.setReadTimeout(TIMEOUT_MS);
    try {
      if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("the status is " + connection.getResponseCode() + ", expected 200");
      }
      try (InputStream input = connection.getInputStream()) {
        DurableFiles.writeFile(
            file,
            output -> {
              byte[] buffer = new byte[1 << 16];
              long byteCount = 0;
              for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
                byteCount += count;
                if (byteCount > maximumByteCount) {
                  throw new IOException("it has more than " + maximumByteCount + " bytes");
                }
                output.write(buffer, 0, count);
              }
            });
      }
      return file;
    } catch (IOException failure) {
      throw new IOException("cannot download " + url + ": " + failure.getMessage(), failure);
    } finally {
      connection.disconnect();
    }
  }
}
