#!/usr/bin/env bash
# Installs the Java client in the local Maven repository, whichever JDK is the default. Arguments go to Maven.
set -euo pipefail
cd "$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")"
source scripts/jdk.sh
need_maven
exec mvn -B --no-transfer-progress -Dquick -pl client -am install "$@"
