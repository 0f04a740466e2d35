package org.mixvote.administration.voters;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.mixvote.common.MalformedDataException;

/** A field of a voter list. Each part of an address exists for the residence and for mail. */
public record FieldName(VoterField field, boolean isMailing) {
  private static final Pattern ADDRESS_PREFIX =
      Pattern.compile(
          "residential|residence|res|home|(?<mailing>mailing|mail|correspondence|zustell)");

  /** Parses a name such as {@code city} or {@code mailing_city}. */
  public static FieldName parse(String text) {
    return findByHeader(text)
        .orElseThrow(
            () ->
                new MalformedDataException(
                    "the field is \"%s\", expected one of %s, or a part of the address after mailing_"
                        .formatted(text, List.of(VoterField.values()))));
  }

  static FieldName of(VoterField field) {
    return new FieldName(field, false);
  }

  static Optional<FieldName> findByHeader(String header) {
    String key = Spelling.foldKey(header);
    Matcher prefix = ADDRESS_PREFIX.matcher(key);
    if (!prefix.lookingAt()) {
      // Without a prefix, "Add 1" may be an additional field.
      return key.matches("add\\d") ? Optional.empty() : findField(key).map(FieldName::of);
    }
    // "Mail address" and "Mailadresse" usually hold e-mail addresses.
    return findField(key.substring(prefix.end()))
        .filter(field -> field.isAddressPart() && !isMailAddressHeader(header))
        .map(field -> new FieldName(field, prefix.group("mailing") != null));
  }

  static boolean isMailAddressHeader(String header) {
    return Spelling.foldKey(header).matches("mailadd?resse?");
  }

  static boolean hasAddressPrefix(String header) {
    return ADDRESS_PREFIX.matcher(Spelling.foldKey(header)).lookingAt();
  }

  @Override
  public String toString() {
    return (isMailing ? "mailing_" : "") + field;
  }

  private static Optional<VoterField> findField(String foldedHeader) {
    return Stream.of(VoterField.values())
        .filter(field -> field.matchesHeader(foldedHeader))
        .findFirst();
  }
}
