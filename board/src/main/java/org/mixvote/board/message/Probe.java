package org.mixvote.board.message;

import java.util.Optional;
import java.util.stream.Stream;
import org.mixvote.board.state.Participation;
import org.mixvote.common.ByteReader;
import org.mixvote.common.ByteWriter;
import org.mixvote.common.Hash;
import org.mixvote.common.MalformedDataException;

/**
 * The sender's measurements, sent periodically. Its times give the round-trip time and the clock
 * offset, as in NTP's symmetric mode.
 *
 * @param startNonce identifies the sender's process
 * @param sendMillis the sender's monotonic time
 * @param heightMillis the duration of a height that the sender's disk and links allow
 * @param suspectedLeaderIndex the leader under which the sender's entries wait too long
 */
public record Probe(
    Hash startNonce,
    Participation participation,
    long sendMillis,
    long wallTimeMillis,
    Optional<Echo> echo,
    int fsyncMillis,
    int heightMillis,
    Optional<Integer> suspectedLeaderIndex)
    implements Message {
  /** Names the receiver's last probe, which arrived {@code holdMillis} before this one left. */
  public record Echo(long sendMillis, int holdMillis) {}

  static Probe decode(ByteReader reader) {
    return new Probe(
        reader.readHash(),
        decodeParticipation(reader.readUint8()),
        reader.readUint64(),
        reader.readUint64(),
        reader.readOptional(input -> new Echo(input.readUint64(), input.readUint32())),
        reader.readUint32(),
        reader.readUint32(),
        reader.readOptional(ByteReader::readUint8));
  }

  @Override
  public void encode(ByteWriter writer) {
    writer
        .writeHash(startNonce)
        .writeUint8(participation.getCode())
        .writeUint64(sendMillis)
        .writeUint64(wallTimeMillis)
        .writeOptional(
            echo,
            (output, value) ->
                output.writeUint64(value.sendMillis()).writeUint32(value.holdMillis()))
        .writeUint32(fsyncMillis)
        .writeUint32(heightMillis)
        .writeOptional(suspectedLeaderIndex, ByteWriter::writeUint8);
  }

  private static Participation decodeParticipation(int code) {
    return Stream.of(Participation.values())
        .filter(participation -> participation.getCode() == code)
        .findFirst()
        .orElseThrow(() -> new MalformedDataException("unknown participation " + code));
  }
}
