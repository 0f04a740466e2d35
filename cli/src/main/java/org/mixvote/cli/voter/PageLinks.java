package org.mixvote.cli.voter;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The links to the voting page in the QR codes of letters, receipts and test ballots. */
final class PageLinks {
  private PageLinks() {}

  /** Returns the first nonempty value of {@code key} if {@code text} is a link, else the text. */
  static String extractCode(String text, String key) {
    Matcher matcher = Pattern.compile("#(?:[^#]*?&)??" + key + "=([^&]+)").matcher(text);
    return matcher.find() ? matcher.group(1) : text;
  }
}
