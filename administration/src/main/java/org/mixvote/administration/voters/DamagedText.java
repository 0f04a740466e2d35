package org.mixvote.administration.voters;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Recognises cells that an earlier program has damaged, and that must not be printed. */
public final class DamagedText {
  /** Spreadsheets translate their error values. */
  private static final Pattern ERROR_VALUE =
      Pattern.compile(
          """
          \\#(?:\\#+|[¡¿]?[\\p{L}_/0.\\ ]{3,}[!?]|N[/.]\\p{L}\\.?|NV|I/T|Н/Д|\\p{L}+_[\\p{L}_]+|ERROR|ERREUR|FEHLER|DELETED)
          |(?:ERR|ERROR|ERRORE?|ERRO|ERREUR|FEHLER|FOUT)\\ ?:\\ ?\\d{3}
          """,
          Pattern.COMMENTS | Pattern.CASE_INSENSITIVE);

  /** An error value, except where it can be a unit such as "#REAR". */
  private static final Pattern HASH_AND_WORD = Pattern.compile("#\\p{L}[\\p{L}/]{2,}");

  private static final List<Charset> LEGACY_CHARSETS =
      List.of(Charset.forName("windows-1252"), Charset.forName("windows-1250"));
  private static final Pattern NON_ASCII_RUN = Pattern.compile("[^\\x00-\\x7f]{2,}");

  /** What a run decodes to if it was UTF-8. Other results arise by chance, as from "É’" or "ß–". */
  private static final Pattern DECODED_TEXT =
      Pattern.compile(
          """
          [\\u00a0-\\u017f\\u01a0\\u01a1\\u01af\\u01b0\\u0218-\\u021b\\u0300-\\u0308\\u1e00-\\u1eff\\u2000-\\u206f\\ufeff]
          |[\\u3040-\\ud7a3]|[\\p{L}&&[^\\u0000-\\u007f]]{2}
          """,
          Pattern.COMMENTS);

  /**
   * Real text that is valid UTF-8 in a legacy charset, as in "UMEÅ–VASA", "PĂŞUNE", "Měšťan" and
   * "Café »".
   */
  private static final Pattern AMBIGUOUS_RUN =
      Pattern.compile(
          "[ÄÅ][’”“–\\u00a0]|.\\u00a0»|\\p{Ll}+|(?:[ÂĂÄ][ŞŢŤŠŽ]|[ŞŢ])+[ÂĂÄ]?|[ĚÍÁÉÝÚŮ][ŠŽŤ]+[ÍÁĚ]?");

  /** Remains of UTF-8 in DOS and Mac charsets, of an "à" without its padding, and of HTML. */
  private static final Pattern OTHER_DAMAGE =
      Pattern.compile(
          """
          [\\ufffd?√\\u2500-\\u259f]|[\\p{Cc}&&[^\\s\\x1c-\\x1f]]|(?<=\\p{Ll})[ÃĂ]|(?<=\\s)Ã(?=\\s\\s)
          |&(?:\\#x?\\p{XDigit}+|amp|apos|quot|nbsp|szlig|\\p{Alpha}(?:uml|acute|grave|circ|cedil|tilde));
          """,
          Pattern.COMMENTS);

  private DamagedText() {}

  /** Unlike a name, prose has question marks, but none that replace a script's letters. */
  public static boolean isDamagedProse(String text) {
    return ERROR_VALUE.matcher(text).matches()
        || text.contains("??")
        || findMisdecodedIndex(text.replace('?', ' ')) >= 0;
  }

  static boolean isErrorValue(VoterField field, String cell) {
    if (!cell.startsWith("#") && cell.indexOf(':') < 0) {
      return false;
    }
    boolean canBeUnit =
        field == VoterField.HOUSE_NUMBER_SUFFIX
            || (field != VoterField.ADDRESS && VoterField.ADDRESS_LINES.contains(field));
    return ERROR_VALUE.matcher(cell).matches()
        || (!canBeUnit && field != VoterField.ID && HASH_AND_WORD.matcher(cell).matches());
  }

  /** Returns the index of a character that shows a wrong encoding, as in "MÃ¼ller", or -1. */
  static int findMisdecodedIndex(String text) {
    if (isPlainText(text)) {
      return -1;
    }
    Matcher damage = OTHER_DAMAGE.matcher(text);
    if (damage.find()) {
      return damage.start();
    }
    Matcher run = NON_ASCII_RUN.matcher(text);
    while (run.find()) {
      if (!AMBIGUOUS_RUN.matcher(run.group()).matches() && isMisdecodedUtf8(run.group())) {
        return run.start();
      }
    }
    return -1;
  }

  /** Tests for printable ASCII with single other letters, in which no pattern can match. */
  private static boolean isPlainText(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      boolean isPlain =
          character <= '~'
              ? character >= ' ' && character != '?' && character != '&'
              : Character.isLetter(character)
                  && character != 'Ã'
                  && character != 'Ă'
                  && (index == 0 || text.charAt(index - 1) <= '~');
      if (!isPlain) {
        return false;
      }
    }
    return true;
  }

  private static boolean isMisdecodedUtf8(String run) {
    return LEGACY_CHARSETS.stream()
        .map(charset -> StandardCharsets.UTF_8.decode(ByteBuffer.wrap(run.getBytes(charset))))
        .anyMatch(decoded -> DECODED_TEXT.matcher(decoded).find());
  }
}
