package org.mixvote.administration.voters;

import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognises what registers export in place of a missing or withheld value. */
final class Placeholders {
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          """
          (?:\\ |(?:NULL|NONE|NIL|NAN|NA|N\\ A|K\\ A|TBD|X{3,}|0{4,}|ADD?RESSE?|UNDEFINED|MISSING
            |UNKNOWN|NOT\\ (?:KNOWN|AVAILABLE|PROVIDED)|NO\\ (?:FIXED\\ )?(?:ADDRESS|ABODE)|HOMELESS
            |CONFIDENTIAL|REDACTED|PROTECTED|WITHHELD|SUPPRESSED|REMOVED|ANONYMOUS
            |UNBEKANNT|VERZOGEN|VERTRAULICH|GESPERRT|(?:ADRESS|AUSKUNFTS|DATEN)SPERRE|OHNE\\ FESTEN\\ WOHNSITZ
            |INCONNUE?|CONFIDENTIEL(?:LE)?|SANS\\ DOMICILE\\ FIXE)(?![^\\ ]))*+
          """,
          Pattern.COMMENTS);

  /** Refers to another address instead of giving one. */
  private static final Pattern REFERENCE =
      Pattern.compile(
          """
          (?:SAME|SEE|AS|WIE|SIEHE|GLEICH|IDENTISCH|MEME|IDEM|COMME|VOIR|IDENTIQUE|DITT?O)
          (?:\\ (?:AS\\ STREET|STREET\\ ADDRESS|AS|THE|MY|ABOVE|LEFT|HOME|RES|RESIDENCE|RESIDENTIAL|PHYSICAL|REGISTERED|ADDR|ADD?RESSE?
            |WIE|MIT|OBEN|LINKS|WOHN(?:ADRESSE|ANSCHRIFT|SITZ|ORT)|MELDEADRESSE
            |QUE|AU|LE|CI|DESSUS|DOMICILE|PRINCIPALE)\\b)*+
          |SAA|S\\ A\\ A|S\\ O|DTO
          """,
          Pattern.COMMENTS);

  private static final Set<String> NULL_MARKERS = Set.of("\\N", "N/A", "n/a");

  /** Towns in Italy and Thailand, and the code of Namibia and of the province of Naples. */
  private static final Set<String> PLACE_NAMES =
      Set.of("city NONE", "city NAN", "country NA", "state NA");

  /** Also real given names and surnames. */
  private static final Set<String> NAME_WORDS = Set.of("NA", "NAN", "NIL", "A");

  private Placeholders() {}

  /** Tests any field but a name. Text without a letter or a digit is a placeholder too. */
  static boolean isPlaceholder(VoterField field, String text) {
    String words = Spelling.foldWords(text);
    return NULL_MARKERS.contains(text)
        || refersToAddress(field, words)
        || (PLACEHOLDER.matcher(words).matches() && !PLACE_NAMES.contains(field + " " + words));
  }

  /** AS is also the code of a state, and See the name of a town. */
  private static boolean refersToAddress(VoterField field, String words) {
    return field.isAddressPart()
        && words.length() > 2
        && !words.equals("SEE")
        && REFERENCE.matcher(words).matches();
  }

  /** Tests one column of a name. Null is a surname, in any letter case. */
  static boolean isNamePlaceholder(VoterField field, String text) {
    boolean isSurname = field == VoterField.LAST_NAME || field == VoterField.NAME;
    boolean isOptional = field == VoterField.MIDDLE_NAME || field == VoterField.NAME_SUFFIX;
    return NULL_MARKERS.contains(text)
        || text.equals("-")
        || (!isSurname && text.equalsIgnoreCase("NULL"))
        || (isOptional
            && (text.equalsIgnoreCase("NONE") || text.equals("NMN") || text.equals("NaN")));
  }

  /** Tests a whole name. */
  static boolean isAnonymous(String name) {
    String words = Spelling.foldWords(name);
    return PLACEHOLDER.matcher(words).matches()
        && Stream.of(words.split(" ", -1)).noneMatch(NAME_WORDS::contains);
  }
}
