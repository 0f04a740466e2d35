package org.mixvote.administration.letters;

/** Estimates widths from above, in ems. Only the printing machine has the fonts. */
final class TextWidths {
  static final double MONOSPACE_WIDTH_EM = 0.61;

  private TextWidths() {}

  static double estimateWidth(String text) {
    return text.codePoints().mapToDouble(TextWidths::estimateWidth).sum();
  }

  private static double estimateWidth(int codePoint) {
    int type = Character.getType(codePoint);
    if (type == Character.NON_SPACING_MARK || type == Character.FORMAT) {
      return 0;
    }
    return switch (Character.UnicodeScript.of(codePoint)) {
      case COMMON -> codePoint < 0x2e80 ? 0.45 : 1;
      case LATIN, ARABIC, HEBREW -> 0.58;
      case GREEK, CYRILLIC, DEVANAGARI, THAI, ARMENIAN, GEORGIAN -> 0.68;
      default -> 1;
    };
  }
}
