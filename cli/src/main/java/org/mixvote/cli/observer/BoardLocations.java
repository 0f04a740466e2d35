package org.mixvote.cli.observer;

import io.vertx.core.Vertx;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.mixvote.audit.source.BoardCopy;
import org.mixvote.audit.source.UnreadableCopy;
import org.mixvote.cli.BoardOptions;
import org.mixvote.cli.ErrorReporter;
import org.mixvote.cli.UsageException;
import org.mixvote.client.board.BoardSource;
import org.mixvote.common.MalformedDataException;
import org.mixvote.common.VerificationException;
import org.mixvote.election.participant.AddressBook;
import org.mixvote.node.directory.MissingOptionException;
import org.mixvote.node.directory.StoredBoardCopy;
import org.mixvote.transport.VertxFactory;
import org.mixvote.trustee.node.ResourceStack;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The copies from which a command reads a board: any number of directories and URLs. */
public final class BoardLocations {
  private static final int MAXIMUM_LOCATION_COUNT = 100;

  /** A command's work on an open board. */
  @FunctionalInterface
  public interface SourceAction<T> {
    T readBoard(BoardSource source) throws IOException;
  }

  @Parameters(
      arity = "0..*",
      paramLabel = "BOARD",
      description =
          "Archive directories, replicas' data directories or backups, or URLs of replicas and mirrors. A file that one lacks is read from another.")
  List<String> locations = new ArrayList<>();

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "An addresses file, whose replicas are added to the URLs.")
  @Nullable Path addressesFile;

  /** Returns whether every copy is local, so that the board cannot grow. */
  private boolean isDirectory() {
    return addressesFile == null
        && !locations.isEmpty()
        && locations.stream().noneMatch(BoardLocations::isUrl);
  }

  void requireUrl(String optionName) {
    if (isDirectory()) {
      throw new UsageException(
          optionName + " needs the URL of a replica or mirror, not a directory");
    }
  }

  public <T> T callWithSource(SourceAction<T> action) throws IOException {
    return callWithSource(listLocations(), action);
  }

  List<String> listLocations() throws IOException {
    List<String> allLocations = new ArrayList<>(locations);
    if (addressesFile != null) {
      AddressBook.read(addressesFile)
          .getPublicUrls()
          .forEach(url -> allLocations.add(url.toString()));
    }
    if (allLocations.isEmpty()) {
      throw new UsageException("either BOARD or --addresses is required");
    }
    return allLocations;
  }

  /** Calls {@code action} with the directories and URLs in {@code locations}. */
  public static <T> T callWithSource(List<String> locations, SourceAction<T> action)
      throws IOException {
    UsageException.requireRange(
        "the number of locations", locations.size(), 1, MAXIMUM_LOCATION_COUNT);
    List<URI> urls =
        locations.stream().filter(BoardLocations::isUrl).map(BoardOptions::parseBaseUrl).toList();
    try (ResourceStack resources = new ResourceStack()) {
      List<BoardCopy> copies = new ArrayList<>();
      if (!urls.isEmpty()) {
        Vertx vertx = VertxFactory.createVertx(1);
        resources.addResource(vertx::close);
        copies.addAll(BoardSource.openCopies(vertx, urls));
      }
      resources.addResource(() -> copies.forEach(BoardCopy::close));
      for (String location : locations) {
        if (!isUrl(location)) {
          copies.add(openDirectory(location));
        }
      }
      return action.readBoard(BoardSource.fromCopies(copies));
    }
  }

  /** A directory that does not open fails like a URL that does not answer. */
  private static BoardCopy openDirectory(String location) {
    try {
      return StoredBoardCopy.openDirectory(Path.of(location));
    } catch (IOException
        | UncheckedIOException
        | MalformedDataException
        | VerificationException
        | MissingOptionException failure) {
      return new UnreadableCopy(location, ErrorReporter.describeFailure(failure));
    }
  }

  private static boolean isUrl(String location) {
    return location.contains("://");
  }
}
