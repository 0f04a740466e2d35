package org.mixvote.administration.proposal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mixvote.administration.input.ReceiptFiles;
import org.mixvote.election.json.DocumentFiles;
import org.mixvote.election.manifest.Manifest;
import org.mixvote.tlog.checkpoint.Receipt;

/**
 * What the submitter of a proposal knew beyond its receipt, for registrars who are offline. The
 * notes follow the receipt's text unsigned, so they can only stop a letter or select a UTC offset.
 *
 * @param state whether a later change had replaced the logged one
 * @param rescheduleCount the postponements on the board, or 0 if unknown
 * @param closingOffset of a postponed close, if a clock change precedes it
 */
public record ReceiptNotes(
    ChangeState state, int rescheduleCount, Optional<ZoneOffset> closingOffset) {
  private static final String SUPERSEDED = "note:superseded";
  private static final String UNKNOWN_STATE = "note:state-unknown";
  private static final String RESCHEDULE_COUNT = "note:postponements:";
  private static final String CLOSING_OFFSET = "note:closing-offset:";

  public static ReceiptNotes read(Path receiptFile) throws IOException {
    return DocumentFiles.readDocument(
        receiptFile,
        bytes -> {
          String content =
              ReceiptFiles.decodeQuotedPrintable(new String(bytes, ISO_8859_1).replace("\0", ""));
          // The separator after a digit stays, so that following text cannot extend a number.
          String text = content.replaceAll("(?<!\\d)[^\\w:+-]", "");
          return new ReceiptNotes(
              text.contains(UNKNOWN_STATE)
                  ? ChangeState.UNKNOWN
                  : ChangeState.of(text.contains(SUPERSEDED)),
              findValues(text, RESCHEDULE_COUNT + "(\\d{1,4})")
                  .mapToInt(Integer::parseInt)
                  .max()
                  .orElse(0),
              findValues(text, CLOSING_OFFSET + "(Z|[+-](?:0\\d|1[0-7]):[0-5]\\d)")
                  .findFirst()
                  .map(ZoneOffset::of));
        });
  }

  public boolean isSuperseded() {
    return state == ChangeState.SUPERSEDED;
  }

  /** Returns the content of a receipt file: {@code receipt} and these notes. */
  public byte[] formatFile(Receipt receipt, Manifest manifest) {
    return (new String(receipt.toText(manifest.getLogIdentity()), UTF_8) + formatLines())
        .getBytes(UTF_8);
  }

  private String formatLines() {
    return (isSuperseded() ? SUPERSEDED + "\n" : "")
        + (state == ChangeState.UNKNOWN ? UNKNOWN_STATE + "\n" : "")
        + (rescheduleCount > 0 ? RESCHEDULE_COUNT + rescheduleCount + "\n" : "")
        + closingOffset.map(offset -> CLOSING_OFFSET + offset + "\n").orElse("");
  }

  private static Stream<String> findValues(String text, String expression) {
    return Pattern.compile(expression).matcher(text).results().map(match -> match.group(1));
  }
}
