package org.mixvote.election.state.collection;

import java.nio.ByteBuffer;

/**
 * Up to {@code capacity} records of one size, in pages that are allocated as the records are added.
 * Growth copies nothing. Not thread-safe.
 */
public final class RecordPages {
  /** With its array header, a page fills whole G1 regions, or an exact fraction of a larger one. */
  private static final int MAXIMUM_PAGE_BYTE_COUNT = (4 << 20) - 64;

  private final int recordSize;
  private final int recordsPerPage;
  private final byte[][] pages;
  private int size;

  public RecordPages(int recordSize, int capacity) {
    this.recordSize = recordSize;
    recordsPerPage = Math.min(capacity, MAXIMUM_PAGE_BYTE_COUNT / recordSize);
    pages = new byte[Math.ceilDiv(capacity, recordsPerPage)][];
  }

  public int getSize() {
    return size;
  }

  /** Adds a zeroed record, and returns its index. */
  public int addRecord() {
    if (size % recordsPerPage == 0) {
      pages[size / recordsPerPage] = new byte[recordsPerPage * recordSize];
    }
    return size++;
  }

  /** Copies {@code byteCount} bytes from {@code offset} in record {@code index}. */
  public void readBytes(int index, int offset, byte[] target, int targetOffset, int byteCount) {
    System.arraycopy(getPage(index), getOffset(index) + offset, target, targetOffset, byteCount);
  }

  /** Overwrites the first {@code byteCount} bytes of record {@code index}. */
  public void writeBytes(int index, byte[] source, int sourceOffset, int byteCount) {
    System.arraycopy(source, sourceOffset, getPage(index), getOffset(index), byteCount);
  }

  public long readLong(int index, int offset) {
    return ByteBuffer.wrap(getPage(index)).getLong(getOffset(index) + offset);
  }

  public void writeLong(int index, int offset, long value) {
    ByteBuffer.wrap(getPage(index)).putLong(getOffset(index) + offset, value);
  }

  public int readInt(int index) {
    return ByteBuffer.wrap(getPage(index)).getInt(getOffset(index));
  }

  public void writeInt(int index, int value) {
    ByteBuffer.wrap(getPage(index)).putInt(getOffset(index), value);
  }

  /** Like {@link #preloadBytes}, for a whole record. */
  public int preloadRecord(int index) {
    return preloadBytes(index, 0, recordSize);
  }

  /**
   * Reads the first and last of these bytes of a record, and returns a value that the caller must
   * keep. In a loop that does nothing else, the cache misses of many records overlap.
   */
  public int preloadBytes(int index, int offset, int byteCount) {
    byte[] page = getPage(index);
    int start = getOffset(index) + offset;
    return page[start] + page[start + byteCount - 1];
  }

  private byte[] getPage(int index) {
    return pages[index / recordsPerPage];
  }

  private int getOffset(int index) {
    return index % recordsPerPage * recordSize;
  }
}
