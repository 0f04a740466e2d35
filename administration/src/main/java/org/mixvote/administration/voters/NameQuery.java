package org.mixvote.administration.voters;

import com.ibm.icu.text.Collator;
import com.ibm.icu.text.RuleBasedCollator;
import com.ibm.icu.text.SearchIterator;
import com.ibm.icu.text.StringSearch;
import java.text.StringCharacterIterator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Matches names that contain every word of a query, by Unicode's collation of base letters. */
final class NameQuery {
  private final List<StringSearch> searches;

  NameQuery(String query) {
    RuleBasedCollator collator = (RuleBasedCollator) Collator.getInstance(Locale.ROOT);
    collator.setStrength(Collator.PRIMARY);
    searches =
        Stream.of(Spelling.foldWords(query).split(" ", -1))
            .filter(word -> !word.isEmpty())
            .map(word -> new StringSearch(word, new StringCharacterIterator(word), collator))
            .toList();
  }

  boolean matchesName(String name) {
    // StringSearch refuses an empty target.
    String target = Spelling.foldWords(name) + " ";
    for (StringSearch search : searches) {
      search.setTarget(new StringCharacterIterator(target));
      if (search.first() == SearchIterator.DONE) {
        return false;
      }
    }
    return !searches.isEmpty();
  }
}
