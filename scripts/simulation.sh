# shellcheck shell=bash
# Sourced by simulate.sh and plant-bugs.sh. Builds the simulation and sets $classpath.
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.." || exit
source scripts/jdk.sh
need_maven
mvn -B -q -T 1C -Dquick -pl testing/simulation -am package </dev/null >&2
classpath=testing/simulation/target/quick/classes:$(<testing/simulation/target/quick/classpath)

# run_java CLASSPATH CLASS [ARGUMENT...]
run_java() {
  "$JAVA_HOME/bin/java" -ea:io.microraft... -XX:+UseParallelGC -Xmn1g -Xmx8g -XX:+ExitOnOutOfMemoryError \
    --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -cp "$@"
}

simulate() {
  run_java "$1" pay.tessaly.simulation.SimulateCommand "${@:2}"
}
