package org.mixvote.administration.voters;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Finds the ISO code of a language or a country by any of its codes and common names. */
public final class IsoCodes {
  private static final List<Locale> DISPLAY_LOCALES =
      List.of(Locale.ENGLISH, Locale.GERMAN, Locale.FRENCH, Locale.ITALIAN);
  private static final Map<String, String> LANGUAGES = mapLanguages();
  private static final Map<String, String> COUNTRIES = mapCountries();

  private IsoCodes() {}

  public static Optional<String> findCountry(String text) {
    return Optional.ofNullable(COUNTRIES.get(Spelling.foldKey(text)));
  }

  /** Ignores what follows the language, as in fr-CH and "English (UK)". */
  public static Optional<String> findLanguage(String text) {
    return Optional.ofNullable(LANGUAGES.get(Spelling.foldKey(text)))
        .or(() -> Optional.ofNullable(LANGUAGES.get(Spelling.foldKey(text.split("[-_(]", 2)[0]))));
  }

  private static Map<String, String> mapLanguages() {
    Map<String, String> codes =
        new HashMap<>(
            Map.of(
                "d", "de", "e", "en", "f", "fr", "i", "it", "r", "rm", "ger", "de", "fre", "fr"));
    for (String code : Locale.getISOLanguages()) {
      Locale language = Locale.of(code);
      codes.put(code, language.getLanguage());
      codes.put(language.getISO3Language(), language.getLanguage());
      codes.putIfAbsent(
          Spelling.foldKey(language.getDisplayLanguage(language)), language.getLanguage());
      for (Locale locale : DISPLAY_LOCALES) {
        codes.putIfAbsent(
            Spelling.foldKey(language.getDisplayLanguage(locale)), language.getLanguage());
      }
    }
    return codes;
  }

  private static Map<String, String> mapCountries() {
    Map<String, String> codes = new HashMap<>(Map.of("unitedstatesofamerica", "US"));
    for (String name :
        List.of(
            "uk",
            "greatbritain",
            "grossbritannien",
            "england",
            "scotland",
            "wales",
            "northernireland")) {
      codes.put(name, "GB");
    }
    for (String code : Locale.getISOCountries()) {
      Locale country = Locale.of("", code);
      codes.put(Spelling.foldKey(code), code);
      codes.put(Spelling.foldKey(country.getISO3Country()), code);
      for (Locale locale : DISPLAY_LOCALES) {
        codes.putIfAbsent(Spelling.foldKey(country.getDisplayCountry(locale)), code);
      }
    }
    return codes;
  }
}
