package org.mixvote.replica.api;

import org.mixvote.board.Board;
import org.mixvote.election.json.Json;
import org.mixvote.tlog.entry.Tick;
import org.mixvote.transport.http.HttpStatusException;
import org.mixvote.transport.http.Response;

/** The time of the block that holds a log entry. */
record EntryTime(long timeMs) {
  /** Reads at most one block, because each starts with a tick. */
  static EntryTime readTime(Board board, long logIndex) {
    long logSize = board.getLogSize();
    if (logIndex >= logSize) {
      throw new HttpStatusException(
          404, "not_found", "log index " + logIndex + " is beyond the log of size " + logSize);
    }
    for (long index = logIndex; ; index--) {
      byte[] entry = board.readEntry(index);
      if (entry[0] == Tick.TYPE) {
        return new EntryTime(Tick.fromEntry(entry).timeMillis());
      }
    }
  }

  Response toResponse() {
    return Response.ofJson(Json.encode(this)).withHeader("cache-control", "no-store");
  }
}
