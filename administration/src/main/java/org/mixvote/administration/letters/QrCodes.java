package org.mixvote.administration.letters;

import com.google.zxing.EncodeHintType;
import com.google.zxing.WriterException;
import com.google.zxing.qrcode.decoder.ErrorCorrectionLevel;
import com.google.zxing.qrcode.encoder.ByteMatrix;
import com.google.zxing.qrcode.encoder.Encoder;
import java.util.Map;

/** Draws QR codes as vector graphics, which print sharply at any resolution. */
final class QrCodes {
  private static final int QUIET_ZONE_MODULE_COUNT = 4;

  /**
   * Scoring all eight masks is slow, and gains nothing on these links:
   * journal/decisions/voter-list.md.
   */
  private static final int MASK_PATTERN = 4;

  private QrCodes() {}

  /**
   * Returns an SVG element for ASCII {@code text}, with one stroke for each run of dark modules.
   */
  static String formatSvg(String text) {
    ByteMatrix modules = encodeText(text);
    int size = modules.getWidth();
    int boxSize = size + 2 * QUIET_ZONE_MODULE_COUNT;
    StringBuilder svg =
        new StringBuilder(
            "<svg class=\"qr\" aria-hidden=\"true\" viewBox=\"0 0 "
                + boxSize
                + " "
                + boxSize
                + "\"><path stroke=\"#000\" d=\"");
    for (int row = 0; row < size; row++) {
      svg.append('M')
          .append(QUIET_ZONE_MODULE_COUNT)
          .append(' ')
          .append(row + QUIET_ZONE_MODULE_COUNT)
          .append(".5");
      int runStart = 0;
      for (int column = 1; column <= size; column++) {
        if (column == size || modules.get(column, row) != modules.get(runStart, row)) {
          boolean isDark = modules.get(runStart, row) == 1;
          svg.append(isDark ? 'h' : 'm').append(column - runStart).append(isDark ? "" : " 0");
          runStart = column;
        }
      }
    }
    return svg.append("\"/></svg>").toString();
  }

  private static ByteMatrix encodeText(String text) {
    try {
      return Encoder.encode(
              text, ErrorCorrectionLevel.M, Map.of(EncodeHintType.QR_MASK_PATTERN, MASK_PATTERN))
          .getMatrix();
    } catch (WriterException exception) {
      throw new IllegalArgumentException(
          "text of length " + text.length() + " does not fit in a QR code", exception);
    }
  }
}
