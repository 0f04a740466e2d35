package org.mixvote.administration.letters;

import java.io.IOException;

/** A file format for a batch of letters. Implementations are thread-safe. */
public abstract sealed class LetterFormat permits MailMergeFormat, PrintFormat {
  abstract String formatFileName(String voterRange);

  abstract int getDefaultBatchSize();

  abstract String formatFileStart() throws IOException;

  abstract String formatLetter(Letter letter);

  abstract String formatFileEnd();
}
