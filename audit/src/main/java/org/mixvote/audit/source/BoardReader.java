package org.mixvote.audit.source;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.mixvote.common.Hash;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.election.manifest.Roll;
import org.mixvote.tlog.BoardPaths;
import org.mixvote.tlog.LogIdentity;
import org.mixvote.tlog.blob.Blob;
import org.mixvote.tlog.blob.BlobDescriptor;
import org.mixvote.tlog.blob.BlobReader;
import org.mixvote.tlog.blob.BlobReference;
import org.mixvote.tlog.checkpoint.CertifiedCheckpoint;
import org.mixvote.tlog.checkpoint.CheckpointVerifier;
import org.mixvote.tlog.checkpoint.ForkException;

/**
 * Authenticates the resources of a board. A subclass supplies untrusted copies, and decides which
 * one to read and when. If no copy has a resource intact, an IOException names each location.
 */
public abstract class BoardReader implements BlobReader {
  /** Reads from one copy, and throws IOException if that copy is unavailable or damaged. */
  @FunctionalInterface
  public interface CopyCall<T> {
    T callCopy(BoardCopy copy) throws IOException;
  }

  /** The outcome of one call for every copy. */
  public record Responses<T>(List<T> values, List<IOException> failures) {}

  private final RetainedCopy retainedCopy = new RetainedCopy();

  /** Returns the archive directory, if this source is one. */
  public abstract Optional<Path> getDirectory();

  /** Returns the result of {@code call} for any copy on which it succeeds. */
  protected abstract <T> T callAnyCopy(CopyCall<T> call) throws IOException;

  /** Runs {@code call} on every copy, and throws unless it succeeds on at least one. */
  protected abstract Responses<LogSelection.Candidate> pollCheckpoints(
      CopyCall<LogSelection.Candidate> call) throws IOException;

  /**
   * Makes every later selection wait for a new checkpoint of every copy.
   *
   * @return whether the latest selection did not, and so may have missed a fork
   */
  public abstract boolean stopSkippingCopies();

  /**
   * Returns a prefetcher of {@code itemCount} resources, each of about the size of a chunk or less.
   */
  protected abstract <T> Prefetcher<T> createPrefetcher(int itemCount, ItemLoader<T> loader);

  public final Manifest readManifest(Hash electionId) throws IOException {
    return readResource(
        BoardPaths.MANIFEST,
        Manifest.MAXIMUM_BYTE_COUNT,
        bytes -> Manifest.decode(bytes, electionId));
  }

  public final Roll readRoll(Manifest manifest) throws IOException {
    return Roll.fromBlob(openBlob(manifest.getRollReference()));
  }

  /** Returns the log of {@link #selectLog}. */
  public final TiledLog openLog(LogIdentity identity) throws IOException {
    return selectLog(identity).log();
  }

  /**
   * Opens the log at the newest checkpoint whose end the copies can supply.
   *
   * @throws ForkException if the checkpoints of two copies conflict
   */
  public final LogSelection selectLog(LogIdentity identity) throws IOException {
    return LogSelection.select(this, pollCandidates(identity, _ -> false));
  }

  final Responses<LogSelection.Candidate> pollCandidates(
      LogIdentity identity, Predicate<BoardCopy> needsBlobCheck) throws IOException {
    CheckpointVerifier verifier = new CheckpointVerifier(identity);
    return pollCheckpoints(
        copy ->
            new LogSelection.Candidate(readCheckpoint(copy, verifier), needsBlobCheck.test(copy)));
  }

  public final BlobDescriptor readDescriptor(BlobReference reference) throws IOException {
    return readResource(
        BoardPaths.getDescriptorPath(reference.id()),
        BlobDescriptor.MAXIMUM_BYTE_COUNT,
        bytes -> BlobDescriptor.fromCopy(reference, bytes));
  }

  public final byte[] readChunk(BlobDescriptor descriptor, int chunkIndex) throws IOException {
    return readResource(
        BoardPaths.getChunkPath(descriptor.getId(), chunkIndex),
        descriptor.getChunkByteCount(chunkIndex),
        bytes -> {
          if (!descriptor.matchesChunk(chunkIndex, bytes)) {
            throw new IOException("the chunk does not match its hash in the descriptor");
          }
          return bytes;
        });
  }

  /** Reads a blob and keeps it, so that later reads do not depend on the copy that has it. */
  final void retainBlob(BlobReference reference) throws IOException {
    Blob blob = openBlob(reference);
    retainedCopy.retainResource(
        BoardPaths.getDescriptorPath(reference.id()), blob.getDescriptor().toBytes());
    for (int index = 0; index < reference.getChunkCount(); index++) {
      retainedCopy.retainResource(
          BoardPaths.getChunkPath(reference.id(), index), blob.readChunk(index));
    }
  }

  /** Like {@link #callAnyCopy}, for immutable resources, which a subclass may have cached. */
  protected <T> T callCacheOrAnyCopy(CopyCall<T> call) throws IOException {
    return callAnyCopy(call);
  }

  protected final <T> T readResource(
      String path, int maximumByteCount, BoardCopy.Decoder<T> decoder) throws IOException {
    if (retainedCopy.hasResource(path)) {
      try {
        return retainedCopy.readResource(path, maximumByteCount, decoder);
      } catch (IOException _) {
        // An interrupted read closes the temporary file for all threads.
      }
    }
    return callCacheOrAnyCopy(copy -> copy.readResource(path, maximumByteCount, decoder));
  }

  private static CertifiedCheckpoint readCheckpoint(BoardCopy copy, CheckpointVerifier verifier)
      throws IOException {
    return copy.readResource(
        BoardPaths.CHECKPOINT,
        CertifiedCheckpoint.MAXIMUM_BYTE_COUNT,
        bytes -> {
          CertifiedCheckpoint checkpoint =
              CertifiedCheckpoint.parseNote(verifier.getIdentity(), bytes);
          verifier.verify(checkpoint);
          return checkpoint;
        });
  }
}
