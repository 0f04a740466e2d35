package org.mixvote.administration.voters;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How to read a voter list.
 *
 * @param columns the headers whose cells are joined into each field; none leaves the field unused
 * @param filters for each header, the values of which a row must have one
 * @param ignoredColumns headers that give no field and do not decide who may vote
 * @param hasHeader if false, the columns are named by their numbers, from 1
 * @param allowsShortRows whether a row may omit the empty cells at its end
 * @param country the ISO 3166 code for addresses without a country; inferred if absent
 */
public record ListOptions(
    Map<FieldName, List<String>> columns,
    Map<String, List<String>> filters,
    List<String> ignoredColumns,
    Charset encoding,
    boolean hasHeader,
    boolean allowsShortRows,
    Optional<String> country) {
  public static final ListOptions DEFAULT =
      new ListOptions(Map.of(), Map.of(), List.of(), UTF_8, true, false, Optional.empty());
}
