package org.mixvote.administration.draft;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.mixvote.administration.output.Language;
import org.mixvote.election.manifest.Choice;
import org.mixvote.election.manifest.LocalizedText;
import org.mixvote.election.manifest.Question;

/** Finds the texts that some voters would not get in their language. */
final class LanguageRules {
  private LanguageRules() {}

  /** Returns the languages of the election's own texts. */
  static List<String> listLanguageTags(ElectionDraft draft) {
    return mapTexts(draft).values().stream()
        .flatMap(text -> text.translations().keySet().stream())
        .distinct()
        .toList();
  }

  /** A translation file promises a language to its voters, so every text must have it. */
  static List<String> listViolations(ElectionDraft draft) {
    List<String> violations = new ArrayList<>();
    for (String tag : draft.getPresentationOrEmpty().translations().keySet()) {
      mapTexts(draft)
          .forEach(
              (name, text) -> {
                if (!containsLanguage(text.translations(), tag)) {
                  violations.add(
                      "%s has no text in language %s, which has a translation file"
                          .formatted(name, tag));
                }
              });
    }
    return violations;
  }

  static List<String> listWarnings(ElectionDraft draft) {
    List<String> warnings = new ArrayList<>();
    Map<String, LocalizedText> texts = mapTexts(draft);
    for (String tag : listLanguageTags(draft)) {
      texts.forEach(
          (name, text) -> {
            if (!text.translations().containsKey(tag)) {
              warnings.add("%s has no text in language %s".formatted(name, tag));
            }
          });
      if (Language.findLanguage(tag).isEmpty()
          && !containsLanguage(draft.getPresentationOrEmpty().translations(), tag)) {
        warnings.add(
            "the page and the letters have no texts in language %s; add a file from 'election translation-template' under [translations]"
                .formatted(tag));
      }
    }
    return warnings;
  }

  private static boolean containsLanguage(Map<String, ?> valuesByTag, String tag) {
    return valuesByTag.keySet().stream()
        .anyMatch(other -> LocalizedText.isSameLanguage(other, tag));
  }

  private static Map<String, LocalizedText> mapTexts(ElectionDraft draft) {
    Map<String, LocalizedText> texts = new LinkedHashMap<>();
    texts.put("the title", draft.title());
    for (Question question : draft.questions()) {
      texts.put("question " + question.id(), question.text());
      Optional.ofNullable(question.explanation())
          .ifPresent(text -> texts.put("the explanation of question " + question.id(), text));
      for (Choice choice : question.choices()) {
        texts.put("choice %s of question %s".formatted(choice.id(), question.id()), choice.text());
      }
    }
    // A helpline without a letter, such as a telephone number, serves every language.
    Optional.ofNullable(draft.getPresentationOrEmpty().helpline())
        .filter(text -> text.getText("en").codePoints().anyMatch(Character::isLetter))
        .ifPresent(text -> texts.put("the helpline", text));
    return texts;
  }
}
