package org.mixvote.replica.api;

import org.mixvote.board.Board;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/** The time of the block that holds a log entry. */
record EntryTime(long timeMs) {
  /** Reads one entry, whatever the size of the block: anyone can make f + 1 replicas call this. */
  static EntryTime readTime(Board board, long logIndex) {
    long logSize = board.getLogSize();
    if (logIndex >= logSize) {
      throw new HttpStatusException(
          404, "not_found", "log index " + logIndex + " is beyond the log of size " + logSize);
    }
    byte[] tick = board.readEntry(board.findBlockStart(logIndex));
    return new EntryTime(Tick.fromEntry(tick).timeMillis());
  }

  Response toResponse() {
    return Response.ofJson(Json.encode(this)).withHeader("cache-control", "no-store");
  }
}
