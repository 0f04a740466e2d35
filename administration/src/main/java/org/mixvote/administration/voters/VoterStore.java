package org.mixvote.administration.voters;

import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.IOConsumer;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.MalformedDataException;
import org.mixvote.election.json.Constraints;

/** A registrar's file of voters in roll order. A record is a checksum, a tag and the voter. */
public record VoterStore(Path file, int rollSize) {
  private static final byte[] HEADER = ByteWriter.withLabel("mixvote/v1/voter-store").toBytes();
  private static final int TAG_OFFSET = Integer.BYTES;
  private static final int VOTER_OFFSET = TAG_OFFSET + Assignment.TAG_BYTE_COUNT;

  @FunctionalInterface
  private interface RecordVisitor {
    void visitRecord(int rollIndex, byte[] record) throws IOException;
  }

  public Assignment readAssignment() throws IOException {
    ByteBuffer tags = ByteBuffer.allocate(Math.multiplyExact(rollSize, Assignment.TAG_BYTE_COUNT));
    scanRecords((_, record) -> tags.put(record, TAG_OFFSET, Assignment.TAG_BYTE_COUNT));
    return new Assignment(tags.array());
  }

  /** Passes the voters whose roll index {@code selection} accepts to {@code consumer}, in order. */
  public void readVoters(IntPredicate selection, IOConsumer<NumberedVoter> consumer)
      throws IOException {
    scanRecords(
        (rollIndex, record) -> {
          if (selection.test(rollIndex)) {
            consumer.accept(new NumberedVoter(rollIndex, decodeVoter(record)));
          }
        });
  }

  public NumberedVoter readVoter(int rollIndex) throws IOException {
    Constraints.requireRange("the voter number", rollIndex, 0, rollSize - 1L);
    List<NumberedVoter> voters = new ArrayList<>();
    readVoters(index -> index == rollIndex, voters::add);
    return voters.getFirst();
  }

  /** Returns the first voters whose id is {@code query}, or whose name has all of its words. */
  public List<NumberedVoter> searchVoters(String query, int maximumCount) throws IOException {
    String id = Voter.foldId(query);
    NameQuery nameQuery = new NameQuery(query);
    boolean isName = query.chars().noneMatch(Character::isDigit);
    List<NumberedVoter> matches = new ArrayList<>();
    readVoters(
        _ -> matches.size() < maximumCount,
        entry -> {
          if (Voter.foldId(entry.voter().id()).equals(id)
              || (isName && nameQuery.matchesName(entry.voter().name()))) {
            matches.add(entry);
          }
        });
    return matches;
  }

  /**
   * Returns the voters of each of {@code ids} that is on the roll, in one pass. An id with several
   * voters is ambiguous: it equals each of theirs only without its separators.
   */
  public Map<RegisterId, List<NumberedVoter>> findVoters(Collection<RegisterId> ids)
      throws IOException {
    Map<String, List<NumberedVoter>> votersByFoldedId = new HashMap<>();
    ids.forEach(id -> votersByFoldedId.put(id.folded(), new ArrayList<>(1)));
    readVoters(
        _ -> true,
        entry -> {
          List<NumberedVoter> matches =
              votersByFoldedId.get(RegisterId.of(entry.voter().id()).folded());
          if (matches != null) {
            matches.add(entry);
          }
        });
    Map<RegisterId, List<NumberedVoter>> votersById = new HashMap<>();
    for (RegisterId id : ids) {
      List<NumberedVoter> matches = votersByFoldedId.getOrDefault(id.folded(), List.of());
      List<NumberedVoter> exactMatches =
          matches.stream().filter(entry -> RegisterId.of(entry.voter().id()).equals(id)).toList();
      if (!matches.isEmpty()) {
        votersById.put(id, exactMatches.isEmpty() ? matches : exactMatches);
      }
    }
    return votersById;
  }

  static void writeHeader(OutputStream output) throws IOException {
    RecordFile.writeRecord(output, HEADER);
  }

  static byte[] encodeRecord(byte[] tag, Voter voter) {
    byte[] record = voter.encode(new ByteWriter().writeUint32(0).writeBytes(tag)).toBytes();
    ByteBuffer.wrap(record).putInt(computeChecksum(record));
    return record;
  }

  static Voter decodeVoter(byte[] record) {
    return ByteReader.decodeFully(
        Arrays.copyOfRange(record, VOTER_OFFSET, record.length), Voter::decode);
  }

  private void scanRecords(RecordVisitor visitor) throws IOException {
    try (RecordFile records = new RecordFile(file)) {
      if (!Arrays.equals(records.readRecord(), HEADER)) {
        throw new MalformedDataException(file + ": is not a voter store of format version 1");
      }
      for (int rollIndex = 0; rollIndex < rollSize; rollIndex++) {
        byte[] record = records.readRecord();
        if (record == null
            || record.length < VOTER_OFFSET
            || ByteBuffer.wrap(record).getInt() != computeChecksum(record)) {
          throw new MalformedDataException(
              "%s: is damaged at voter number %s; import the list again"
                  .formatted(file, rollIndex));
        }
        visitor.visitRecord(rollIndex, record);
      }
    } catch (EOFException exception) {
      throw new MalformedDataException(file + ": is truncated; import the list again", exception);
    }
  }

  private static int computeChecksum(byte[] record) {
    CRC32C checksum = new CRC32C();
    checksum.update(record, TAG_OFFSET, record.length - TAG_OFFSET);
    return (int) checksum.getValue();
  }
}
