#!/usr/bin/env bash
# Tests the alert rules, and the route of each severity.
set -euo pipefail
project_root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
# shellcheck source=scripts/toolchain.sh
source "$project_root/scripts/toolchain.sh"
cd "$project_root/deploy/prometheus"
require_promtool
promtool check config prometheus.yml
promtool test rules alerts.test.yml
if require_amtool; then
  for route in heartbeat:alertname=MixvoteHeartbeat pager:severity=critical ticket:severity=warning; do
    amtool config routes test --config.file=alertmanager.yml --verify.receivers="${route%:*}" "${route#*:}"
  done
fi
