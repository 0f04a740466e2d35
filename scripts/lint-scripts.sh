#!/usr/bin/env bash
# Checks the format of all shell, Python and Go sources, lints them, and checks Markdown links. ./test installs the tools.
set -euo pipefail
project_root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
# shellcheck source=scripts/toolchain.sh
source "$project_root/scripts/toolchain.sh"
cd "$project_root"

# Applies the find expression in its arguments to every source file.
find_sources() {
  find . \( -name .git -o -name .toolchain -o -name node_modules -o -name target -o -name dist \) -prune -o -type f "$@"
}

find_sources \( -name '*.sh' -o -perm -u+x -exec grep -qE '^#!.*[/ ](ba)?sh$' {} \; \) -exec shellcheck -x {} +
find_sources -name '*.py' -exec black --check --line-length 120 {} +
find_sources -name '*.py' -exec flake8 --select F {} +
find_sources -name '*.md' -exec scripts/check_links.py {} +
if require_go; then
  unformatted_files=$(gofmt -l examples)
  [ -z "$unformatted_files" ] || { echo "gofmt would change $unformatted_files" >&2 && exit 1; }
  GO111MODULE=off GOPATH="$go_library_directory" go vet ./examples/verify-receipt
fi
