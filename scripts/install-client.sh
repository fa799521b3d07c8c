#!/usr/bin/env bash
# Installs the Java client in the local Maven repository, whichever JDK is the default. Arguments go to Maven.
set -euo pipefail
cd "$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")"
source scripts/jdk.sh
need_maven
if [[ -f lib/tessaly-client.pom ]]; then
  exec mvn -B --no-transfer-progress install:install-file -Dfile=lib/tessaly-client.jar -DpomFile=lib/tessaly-client.pom "$@"
fi
exec mvn -B --no-transfer-progress -Dquick -pl client -am install "$@"
