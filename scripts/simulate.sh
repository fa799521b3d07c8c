#!/usr/bin/env bash
# Builds the simulation and runs it. See --help.
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
source scripts/jdk.sh
need_maven
mvn -B -q -T 1C -Dquick -pl simulation -am package </dev/null >&2
built=simulation/target/quick
exec "$JAVA_HOME/bin/java" -ea:io.microraft... -XX:+UseParallelGC -Xmn1g -Xmx8g --sun-misc-unsafe-memory-access=allow \
  -cp "$built/classes:$(<"$built/classpath")" pay.tessaly.simulation.SimulateCommand "$@"
