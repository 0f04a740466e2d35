package org.mixvote.replica.page;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import org.brotli.dec.BrotliInputStream;

/** The content coding {@code br}. The page's build compresses, and Java only decodes. */
public final class Brotli {
  public static final String CODING = "br";

  /** Matches the coding unless its weight is zero. */
  private static final Pattern ACCEPTED_CODING =
      Pattern.compile("(?i)\\bbr\\b(?!\\s*;\\s*q=0(\\.0*)?\\s*(,|$))");

  private Brotli() {}

  /** Decodes at most one byte more than a page may have. */
  public static byte[] decodePage(byte[] bytes) throws IOException {
    try (InputStream stream = new BrotliInputStream(new ByteArrayInputStream(bytes))) {
      return stream.readNBytes(VotingPage.MAXIMUM_BYTE_COUNT + 1);
    }
  }

  static boolean isAccepted(String acceptEncoding) {
    return ACCEPTED_CODING.matcher(acceptEncoding).find();
  }
}
