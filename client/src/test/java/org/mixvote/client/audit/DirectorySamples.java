package org.mixvote.client.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.mixvote.client.audit.SampleElection.ArchiveEdit;
import org.mixvote.common.Directories;
import org.mixvote.common.Hash;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.blob.BlobDescriptor;

/** Unusual and damaged directories of one valid election. */
final class DirectorySamples {
  private static final Hash ROLL_ID = SampleElection.ELECTION.getManifest().getRollReference().id();
  private static final String CHUNK_PATH = BoardPaths.getChunkPath(ROLL_ID, 0);

  private DirectorySamples() {}

  static List<Sample> listValidSamples() {
    return List.of(
        createSample(
            "linked-blob-directory",
            board -> {
              Files.move(board.resolve("blob"), board.resolveSibling("blob"));
              Files.createSymbolicLink(board.resolve("blob"), Path.of("../blob"));
            }),
        createSample(
            "lost-and-found",
            board ->
                Files.createFile(
                    Files.createDirectory(board.resolve("lost+found")).resolve("#12"))));
  }

  static List<Sample> listInvalidSamples() {
    return List.of(
        createSample(
            "link-cycle",
            board -> Files.createSymbolicLink(board.resolve("blob/cycle"), Path.of(".")),
            "file.unavailable",
            "cycle"),
        createSample(
            "dangling-link",
            board -> Files.createSymbolicLink(board.resolve("link"), Path.of("absent")),
            "file.unexpected"),
        createSample(
            "nested-lost-and-found",
            board -> Files.createFile(board.resolve("tile/lost+found")),
            "file.unexpected"),
        createSample(
            "missing-chunk", board -> Files.delete(board.resolve(CHUNK_PATH)), "file.missing"),
        createSample(
            "oversized-chunk",
            board -> Files.write(board.resolve(CHUNK_PATH), new byte[1000]),
            "file.size"),
        createSample(
            "extended-descriptor",
            board ->
                Files.write(
                    board.resolve(BoardPaths.getDescriptorPath(ROLL_ID)),
                    new byte[1],
                    StandardOpenOption.APPEND),
            "blob.descriptor"),
        createSample(
            "oversized-descriptor",
            board ->
                Files.write(
                    board.resolve(BoardPaths.getDescriptorPath(ROLL_ID)),
                    new byte[BlobDescriptor.MAXIMUM_BYTE_COUNT + 1]),
            "file.size"),
        createSample(
            "oversized-earlier-tile",
            board ->
                Files.write(
                    Files.createDirectories(board.resolve("tile/0/000.p")).resolve("1"),
                    new byte[33]),
            "file.size"),
        createSample(
            "empty-checkpoint",
            board -> Files.write(board.resolve("checkpoint"), new byte[0]),
            "checkpoint.encoding"),
        createSample(
            "damaged-manifest",
            board -> flipLastBit(board.resolve("manifest.json")),
            "manifest.election_id"),
        createSample(
            "damaged-chunk", board -> flipLastBit(board.resolve(CHUNK_PATH)), "blob.chunk"),
        createSample(
            "damaged-descriptor",
            board -> flipLastBit(board.resolve(BoardPaths.getDescriptorPath(ROLL_ID))),
            "blob.descriptor"),
        createSample("damaged-tile", board -> flipLastBit(board.resolve("tile/0")), "log.root"),
        createSample(
            "damaged-bundle", board -> flipLastBit(board.resolve("tile/entries")), "log.bundle"));
  }

  private static Sample createSample(String name, ArchiveEdit edit, String... expectedFindings) {
    return Sample.of(
        name,
        run -> {
          run.driver.closePolls();
          run.archiveEdit = edit;
        },
        expectedFindings);
  }

  /** Alters the first file at or below {@code path}. */
  private static void flipLastBit(Path path) throws IOException {
    Path file = Directories.listFiles(path).getFirst();
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, FalseProofSamples.flipBit(bytes, bytes.length - 1));
  }
}
