#!/usr/bin/env bash
# Builds the simulation and runs it. See --help.
set -euo pipefail
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/simulation.sh"
simulate "$classpath" "$@"
