package org.mixvote.administration.letters;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.mixvote.administration.output.SpreadsheetCsv;
import org.mixvote.administration.voters.Voter;
import org.mixvote.common.Hash;

/** One CSV row for each letter, for a print shop's own template. It omits the register's ids. */
public final class MailMergeFormat extends LetterFormat {
  private final int codeNumber;
  private final String pageHash;
  private final SpreadsheetCsv csv;
  private final Mailing mailing;
  private final Map<String, String> optionalCells = new LinkedHashMap<>();

  public MailMergeFormat(Mailing mailing, SpreadsheetCsv csv) {
    codeNumber = mailing.getCodeNumber();
    pageHash = mailing.addresses().pageHash().map(Hash::toHex).orElse("");
    this.csv = csv;
    this.mailing = mailing;
    VotingAddresses addresses = mailing.addresses();
    addresses.secondPage().ifPresent(url -> optionalCells.put("second_url", url.toString()));
    addresses.checker().ifPresent(url -> optionalCells.put("checker_url", url.toString()));
    if (!addresses.servers().isEmpty()) {
      optionalCells.put("servers", addresses.formatServers());
    }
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
    names.addAll(List.of("letter_language", "page_hash"));
    names.addAll(optionalCells.keySet());
    mailing.findHelpline(mailing.defaultLanguage()).ifPresent(_ -> names.add("helpline"));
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
                letter.voter().language().isEmpty()
                    ? letter.language().getTag()
                    : letter.voter().language(),
                letter.voter().name()));
    List<String> addressLines = letter.voter().addressLines();
    cells.addAll(addressLines);
    cells.addAll(Collections.nCopies(Voter.MAXIMUM_ADDRESS_LINE_COUNT - addressLines.size(), ""));
    cells.addAll(List.of(letter.language().getTag(), pageHash));
    cells.addAll(optionalCells.values());
    mailing.findHelpline(letter.language()).ifPresent(cells::add);
    return csv.formatRow(cells);
  }

  @Override
  String formatFileEnd() {
    return "";
  }
}
