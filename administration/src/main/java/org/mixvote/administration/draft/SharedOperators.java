package org.mixvote.administration.draft;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.mixvote.administration.input.CsvTable;
import org.mixvote.election.participant.Identity;

/** Finds the organisations that have several roles, by their participants' names. */
final class SharedOperators {
  private static final Pattern ROLE_OR_PUNCTUATION =
      Pattern.compile("(replica|mixer|registrar)(?!\\p{L})[ _-]*\\d*|[^\\p{L}\\p{N}]");

  private SharedOperators() {}

  static String formatText(ElectionDraft.Participants participants) {
    Map<String, List<String>> rolesByOrganisation = new TreeMap<>();
    for (List<Identity> members :
        List.of(participants.replicas(), participants.mixers(), participants.registrars())) {
      for (int index = 0; index < members.size(); index++) {
        Identity member = members.get(index);
        rolesByOrganisation
            .computeIfAbsent(
                ROLE_OR_PUNCTUATION.matcher(CsvTable.normalizeValue(member.name())).replaceAll(""),
                _ -> new ArrayList<>())
            .add("%s %s (%s)".formatted(member.role(), index, member.name()));
      }
    }
    rolesByOrganisation.remove("");
    return "  An organisation counts once for each of its roles, so fewer organisations can suffice.\n"
        + rolesByOrganisation.values().stream()
            .filter(roles -> roles.size() > 1)
            .map(
                roles ->
                    "  By their names, one organisation runs "
                        + String.join(" and ", roles)
                        + ".\n")
            .collect(Collectors.joining());
  }
}
