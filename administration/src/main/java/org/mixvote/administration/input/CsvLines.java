package org.mixvote.administration.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Yields at most one line for each read. A parser then buffers nothing beyond its current line, and
 * a new parser can continue after a malformed one.
 */
final class CsvLines extends Reader {
  private final BufferedReader input;
  private CharBuffer remainder = CharBuffer.allocate(0);
  private final List<String> lines = new ArrayList<>();
  private long lineNumber;

  CsvLines(BufferedReader input, long consumedLineCount) {
    this.input = input;
    lineNumber = consumedLineCount;
  }

  /** Returns the lines that were read since the previous call. */
  List<String> takeLines() {
    List<String> takenLines = List.copyOf(lines);
    lines.clear();
    return takenLines;
  }

  long getLineNumber() {
    return lineNumber;
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    if (!remainder.hasRemaining()) {
      String nextLine = input.readLine();
      if (nextLine == null) {
        return -1;
      }
      lines.add(nextLine);
      lineNumber++;
      remainder = CharBuffer.wrap(nextLine + "\n");
    }
    int count = Math.min(length, remainder.remaining());
    remainder.get(buffer, offset, count);
    return count;
  }

  /** Discards the rest of the current line, and leaves the input open for the next parser. */
  @Override
  public void close() {
    remainder = CharBuffer.allocate(0);
  }
}
