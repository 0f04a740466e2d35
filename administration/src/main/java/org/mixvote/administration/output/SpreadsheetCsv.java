package org.mixvote.administration.output;

import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;

/** Formats CSV whose text a spreadsheet neither evaluates nor converts to a number or a date. */
public enum SpreadsheetCsv {
  COMMA(','),
  SEMICOLON(';');

  /** A spreadsheet that expects the other separator starts a cell after it, even within quotes. */
  private static final String CELL_BOUNDARIES = ",;\t\r\n";

  private static final String FORMULA_PREFIXES = "=+-@＝＋－＠";

  /**
   * Digits between symbols, months, times of day and currencies, in the languages of most users; a
   * truth value; or an error value. No number or date has the five hyphens of a voter's code.
   */
  private static final Pattern CONVERTIBLE_TEXT =
      Pattern.compile(
          """
          (?=\\P{N}*+\\p{N}) (?!(?:[^-]*+-){5})
          (?:\\P{L}++
            |(?:jan(?:uary?|vier)?|jänner|feb(?:ruary?)?|f[eé]v(?:r|rier)?|mar(?:ch|s)?|märz?|mrz
              |a[pv]r(?:il)?|ma[iy]|jun[ei]?|juin|jul[iy]?|juil(?:let)?|aug(?:ust)?|ao[uû]t
              |sep(?:t|tember|tembre)?|o[ck]t(?:ober|obre)?|nov(?:ember|embre)?|d[eé][cz](?:ember|embre)?
              |[ap]?m|(?<=.)[aehptz]|chf|s?fr|eur|usd|gbp|kr|zł)(?!\\p{L}))++
          |\\s*+(?:true|false|wahr|falsch|vrai|faux|vero|falso|verdadero|\\#[\\w/]++[!?]?)\\s*+
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE);

  private final char separator;

  SpreadsheetCsv(char separator) {
    this.separator = separator;
  }

  /** Returns the first line of a file, with the byte-order mark from which Excel infers UTF-8. */
  public String formatHeader(List<String> columnNames) {
    return "\ufeff" + formatRow(columnNames);
  }

  /** Returns one line. Numbers are bare; text is quoted, after an apostrophe where it needs one. */
  public String formatRow(List<?> cells) {
    StringJoiner line = new StringJoiner(String.valueOf(separator), "", "\r\n");
    for (Object cell : cells) {
      line.add(
          cell instanceof Number || cell instanceof Boolean
              ? cell.toString()
              : quoteText(cell.toString()));
    }
    return line.toString();
  }

  private static String quoteText(String text) {
    StringBuilder cell = new StringBuilder(text.length() + 2).append('"');
    boolean isCellStart = !CONVERTIBLE_TEXT.matcher(text).matches();
    if (!isCellStart) {
      cell.append('\'');
    }
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '"') {
        cell.append('"');
      } else if (isCellStart && FORMULA_PREFIXES.indexOf(character) >= 0) {
        cell.append('\'');
      }
      cell.append(character);
      if (character != '"' && character != ' ') {
        isCellStart = CELL_BOUNDARIES.indexOf(character) >= 0;
      }
    }
    return cell.append('"').toString();
  }
}
