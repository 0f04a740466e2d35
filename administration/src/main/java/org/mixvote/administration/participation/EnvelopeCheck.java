package org.mixvote.administration.participation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.voters.RegisterId;
import org.mixvote.administration.voters.RegisterIdList;
import org.mixvote.common.DurableFiles;
import org.mixvote.common.ProgressListener;

/** Looks up the register id of each postal or provisional envelope in the participation list. */
public final class EnvelopeCheck {
  /** At about 300 bytes each, they fit in the default heap. */
  private static final int MAXIMUM_ENVELOPE_COUNT = 25_000_000;

  /** The result for one envelope. Only the first says that it is its voter's only vote. */
  public enum Status {
    NO_ONLINE_BALLOT,
    ONLINE_BALLOT,
    /** The voter has no online ballot, but the list has further envelopes. */
    SEVERAL_ENVELOPES,
    NOT_ON_ROLL,
    AMBIGUOUS_ID,
    UNREADABLE;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** What the participation list and the envelopes say of one spelling of an id. */
  private static final class Match {
    @Nullable Participation participation;
    int envelopeCount;
    long firstLineNumber;
    long lastLineNumber;
  }

  private record Envelope(RegisterIdList.Row row, Match exactMatch, Match foldedMatch) {
    Match selectMatch() {
      return exactMatch.participation == null ? foldedMatch : exactMatch;
    }
  }

  private final Map<String, Match> matchesById = new HashMap<>();
  private final List<Envelope> envelopes = new ArrayList<>();

  private EnvelopeCheck() {}

  /** Creates the owner-only {@code reportFile} with one row for each envelope, and counts them. */
  public static Map<Status, Long> checkEnvelopes(
      SignedParticipation participation,
      RegisterIdList envelopeList,
      Path reportFile,
      SpreadsheetCsv csv,
      ProgressListener progress)
      throws IOException {
    EnvelopeCheck check = new EnvelopeCheck();
    envelopeList.readRows(List.of(), MAXIMUM_ENVELOPE_COUNT, progress, check::addEnvelope);
    participation.readRows(progress, check::recordParticipation);
    check.countEnvelopesByVoter();
    return check.writeReport(reportFile, csv);
  }

  private void addEnvelope(RegisterIdList.Row row) {
    RegisterId id = RegisterId.of(row.id());
    envelopes.add(
        new Envelope(
            row,
            matchesById.computeIfAbsent(id.hyphenated(), _ -> new Match()),
            matchesById.computeIfAbsent(id.folded(), _ -> new Match())));
  }

  private void recordParticipation(String id, Participation participation) {
    Match match = matchesById.get(id);
    if (match != null) {
      match.participation = participation;
    }
  }

  private void countEnvelopesByVoter() {
    for (Envelope envelope : envelopes) {
      Match match = envelope.selectMatch();
      match.lastLineNumber = envelope.row().lineNumber();
      if (match.envelopeCount++ == 0) {
        match.firstLineNumber = match.lastLineNumber;
      }
    }
  }

  private Map<Status, Long> writeReport(Path file, SpreadsheetCsv csv) throws IOException {
    Map<Status, Long> counts = new EnumMap<>(Status.class);
    List.of(Status.values()).forEach(status -> counts.put(status, 0L));
    DurableFiles.createSecretFile(
        file,
        output -> {
          output.write(
              csv.formatHeader(List.of("line", "register_id", "status", "detail")).getBytes(UTF_8));
          for (Envelope envelope : envelopes) {
            Status status = getStatus(envelope);
            counts.merge(status, 1L, Long::sum);
            RegisterIdList.Row row = envelope.row();
            String detail = row.error().orElseGet(() -> describeOtherEnvelope(envelope));
            output.write(
                csv.formatRow(List.of(row.lineNumber(), row.id(), status, detail)).getBytes(UTF_8));
          }
        });
    return counts;
  }

  private static Status getStatus(Envelope envelope) {
    Match match = envelope.selectMatch();
    if (envelope.row().error().isPresent()) {
      return Status.UNREADABLE;
    }
    return switch (match.participation) {
      case null -> Status.NOT_ON_ROLL;
      case YES -> Status.ONLINE_BALLOT;
      case NO -> match.envelopeCount > 1 ? Status.SEVERAL_ENVELOPES : Status.NO_ONLINE_BALLOT;
      case AMBIGUOUS -> Status.AMBIGUOUS_ID;
    };
  }

  private static String describeOtherEnvelope(Envelope envelope) {
    Match match = envelope.selectMatch();
    boolean isFirst = envelope.row().lineNumber() == match.firstLineNumber;
    return match.envelopeCount == 1
        ? ""
        : "the id is also on line " + (isFirst ? match.lastLineNumber : match.firstLineNumber);
  }
}
