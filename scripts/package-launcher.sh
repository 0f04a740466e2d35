#!/usr/bin/env bash
# Installed as bin/mixvote in the package. Runs the mixvote command on the package's own runtime.
set -euo pipefail
project_root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
# shellcheck source=scripts/launch.sh
source "$project_root/scripts/launch.sh"
# Jar names hold versions, so a package extracted over another would run classes of both.
checksums=$(<"$project_root/SHA256SUMS")
for jar_file in "$project_root"/lib/*.jar; do
  if [[ "$checksums" != *"/lib/${jar_file##*/}"* ]]; then
    echo "error: $jar_file is not part of this release; extract the package into an empty directory" >&2
    exit 1
  fi
done
export MIXVOTE_VOTING_PAGE="$project_root/web/index.html"
for issuer_file in /etc/ssl/certs/ca-certificates.crt /etc/pki/tls/certs/ca-bundle.crt /etc/ssl/{ca-bundle,cert}.pem; do
  if [ -z "${SSL_CERT_FILE:-}" ] && [ -r "$issuer_file" ]; then export SSL_CERT_FILE="$issuer_file"; fi
done
exec_java "$project_root/runtime" "$project_root/lib" org.mixvote.cli.Main "$@"
