#!/usr/bin/env bash
# Prints journal/README.md, with the title of each entry.
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../journal"
export LC_ALL=C

print_entries() {
  local file
  for file in "$1"/*.md; do
    printf -- '- [%s](%s)\n' "$(sed -n '1s/^# //p' "$file")" "$file"
  done
}

cat <<'TEXT'
# Journal

Each file records one decision or one bug, with its numbers, failures and wrong guesses. It describes the build of its time; [the manual](../README.md#documentation) describes today's.
`scripts/print-journal-index.sh >journal/README.md` regenerates this index.

## Decisions

TEXT
print_entries decisions
for directory in bugs/*; do
  printf '\n## Bugs: %s\n\n' "${directory#bugs/}"
  print_entries "$directory"
done
