package org.mixvote.administration.letters;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.voters.Voter;

/** One CSV row for each letter, for a print shop's own template. It omits the register's ids. */
public final class MailMergeFormat extends LetterFormat {
  private final int codeNumber;
  private final SpreadsheetCsv csv;

  public MailMergeFormat(Mailing mailing, SpreadsheetCsv csv) {
    codeNumber = mailing.getCodeNumber();
    this.csv = csv;
  }

  @Override
  String formatFileName(String voterRange) {
    return "mail-merge-" + voterRange + ".csv";
  }

  @Override
  int getDefaultBatchSize() {
    return 100_000;
  }

  @Override
  String formatFileStart() {
    List<String> names =
        new ArrayList<>(List.of("voter_number", "code_number", "code", "link", "language", "name"));
    IntStream.rangeClosed(1, Voter.MAXIMUM_ADDRESS_LINE_COUNT)
        .forEach(number -> names.add("address_" + number));
    return csv.formatHeader(names);
  }

  @Override
  String formatLetter(Letter letter) {
    List<Object> cells =
        new ArrayList<>(
            List.of(
                letter.rollIndex(),
                codeNumber,
                letter.code(),
                letter.link(),
                letter.language().getTag(),
                letter.voter().name()));
    List<String> addressLines = letter.voter().addressLines();
    cells.addAll(addressLines);
    cells.addAll(Collections.nCopies(Voter.MAXIMUM_ADDRESS_LINE_COUNT - addressLines.size(), ""));
    return csv.formatRow(cells);
  }

  @Override
  String formatFileEnd() {
    return "";
  }
}
