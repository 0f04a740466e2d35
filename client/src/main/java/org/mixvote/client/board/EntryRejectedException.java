package org.mixvote.client.board;

import java.util.Collection;
import java.util.Collections;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.mixvote.common.VerificationException;
import org.mixvote.transport.http.HttpStatusException;

/** At least one honest replica states that an entry can never become valid. */
public final class EntryRejectedException extends VerificationException {
  private final SortedSet<String> codes = new TreeSet<>();

  EntryRejectedException(Collection<HttpStatusException> refusals) {
    super(
        "entry.rejected",
        refusals.stream()
            .map(refusal -> refusal.getErrorCode() + ": " + refusal.getMessage())
            .distinct()
            .sorted()
            .collect(Collectors.joining("; ")));
    refusals.forEach(refusal -> codes.add(refusal.getErrorCode()));
  }

  /** Returns the error codes that the replicas gave. */
  public SortedSet<String> getCodes() {
    return Collections.unmodifiableSortedSet(codes);
  }
}
