package org.mixvote.cli.voter;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;
import org.mixvote.crypto.ballot.Ballot;
import org.mixvote.election.json.DocumentFiles;

/**
 * Holds a ballot from before it is sent until its outcome is final, so that a later run resends the
 * same bytes. It contains neither a code nor a readable answer.
 */
record PendingBallotFile(Path file, Hash electionId, int rollIndex) {
  /** Creates the file, which reserves its receipt's path against other runs. */
  void writeBallot(Ballot ballot) throws IOException {
    try {
      DurableFiles.createFile(file, encodeBallot(ballot));
    } catch (FileAlreadyExistsException _) {
      throw new FileAlreadyExistsException(
          file.toString(),
          null,
          "another run of 'mixvote vote' uses this receipt file, so this ballot was not sent");
    }
  }

  /** Deletes the file, unless another run has deleted it or stored another ballot in it. */
  void deleteBallot(Ballot ballot) throws IOException {
    try {
      if (Arrays.equals(Files.readAllBytes(file), encodeBallot(ballot))) {
        Files.delete(file);
      }
    } catch (NoSuchFileException _) {
      // A concurrent resend of the same ballot finished first.
    }
  }

  Ballot readBallot() throws IOException {
    return DocumentFiles.readDocument(
        file, bytes -> ByteReader.decodeFully(bytes, this::decodeBallot));
  }

  private byte[] encodeBallot(Ballot ballot) {
    ByteWriter writer = startFile();
    ballot.encode(writer);
    return writer.toBytes();
  }

  private Ballot decodeBallot(ByteReader reader) {
    byte[] header = startFile().toBytes();
    if (!Arrays.equals(header, reader.readBytes(header.length))) {
      throw new MalformedDataException(
          "is not a pending ballot of voter %s in election %s".formatted(rollIndex, electionId));
    }
    return Ballot.decode(reader);
  }

  private ByteWriter startFile() {
    return ByteWriter.withLabel("mixvote/v1/pending-ballot")
        .writeHash(electionId)
        .writeUint32(rollIndex);
  }
}
