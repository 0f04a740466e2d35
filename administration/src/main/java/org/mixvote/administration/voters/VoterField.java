package org.mixvote.administration.voters;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** The meaning of a voter list's column, with the headers that are recognised besides its name. */
enum VoterField {
  ID("(sos)?voterid|personid|identifier|personennummer|personennr|identifiant"),
  NAME("(full|voter|elector)name|nom|nomcomplet"),
  FIRST_NAME("firstnames|givennames?|forenames?|vornamen?|prenoms?"),
  MIDDLE_NAME("middlenames|middleinitial"),
  LAST_NAME("surname|familyname|nachname|familienname|nomdefamille"),
  NAME_SUFFIX("suffix|suffixname"),
  ADDRESS(matchAddressLine(1) + "|(postal|street)address1?|adresse|anschrift"),
  ADDRESS_2(matchAddressLine(2) + "|secondaryaddr(ess)?|adresszusatz|complementdadresse"),
  ADDRESS_3(matchAddressLine(3)),
  ADDRESS_4(matchAddressLine(4)),
  ADDRESS_5(matchAddressLine(5)),
  ADDRESS_6(matchAddressLine(6)),
  ADDRESS_7(matchAddressLine(7)),
  ADDRESS_8(matchAddressLine(8)),
  ADDRESS_9(matchAddressLine(9)),
  STREET("strasse|rue"),
  HOUSE_NUMBER("houseno|hausnummer|hausnr|numeroderue"),
  HOUSE_NUMBER_SUFFIX("(hausnummer|hausnr)zusatz"),
  POSTAL_CODE("postcode|zip|zipcode|plz|postleitzahl|codepostal|npa"),
  CITY("town|ort|wohnort|ville|localite"),
  STATE("province"),
  COUNTRY("land|pays"),
  LANGUAGE("sprache|korrespondenzsprache|langue");

  static final Set<VoterField> ADDRESS_LINES =
      Collections.unmodifiableSet(EnumSet.range(ADDRESS, ADDRESS_9));

  private final Pattern headers;

  VoterField(String aliases) {
    headers = Pattern.compile(Spelling.foldKey(name()) + "|" + aliases);
  }

  /** Tests a header in the form of {@link Spelling#foldKey}. */
  boolean matchesHeader(String foldedHeader) {
    return headers.matcher(foldedHeader).matches();
  }

  /** Returns whether an empty cell is ordinary. */
  boolean isOptional() {
    return switch (this) {
      case ID, NAME, FIRST_NAME, LAST_NAME, ADDRESS, STREET, HOUSE_NUMBER, POSTAL_CODE, CITY ->
          false;
      default -> true;
    };
  }

  boolean isAddressPart() {
    return compareTo(ADDRESS) >= 0 && compareTo(COUNTRY) <= 0;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static String matchAddressLine(int lineNumber) {
    return "(addr?|address|(addr?|address)line|adresse|adresszeile)" + lineNumber;
  }
}
