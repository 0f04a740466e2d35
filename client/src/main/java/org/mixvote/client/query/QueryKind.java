package org.mixvote.client.query;

/** Queries with comparable latencies. A lookup takes a round trip, and a submission a block. */
enum QueryKind {
  LOOKUP,
  SUBMISSION
}
