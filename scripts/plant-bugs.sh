#!/usr/bin/env bash
# Shows that the tests find bugs. Each is planted in a temporary copy of one source file, and names the test or the suite that must
# then fail. That must pass without the bug.
# A suite's recorded seed is played first. A change to the code may make that seed play another run, so if it passes,
# the seeds from 1 are searched, and the first that fails is recorded in its place.
# Usage: [SEEDS=20000] scripts/plant-bugs.sh [NAME...]
#        scripts/plant-bugs.sh --check   only checks that the text that each bug replaces, and each test, is still there
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
only_check=
if [[ ${1:-} == --check ]]; then
  only_check=1
  shift
else
  source scripts/simulation.sh
  mvn -B -q -T 1C -Dquick -Ptest-fixtures -Dmaven.test.skip=false -DskipTests -pl testing/simulation -am \
    package dependency:build-classpath -Dmdep.outputFile=target/quick/test-classpath </dev/null >&2
  mvn -B -q -N dependency:copy -DoutputDirectory="$scratch" -Dmdep.stripVersion \
    -Dartifact="org.junit.platform:junit-platform-console-standalone:$(grep -A1 junit-bom pom.xml | grep -oP '(?<=<version>)[^<]+')" </dev/null >&2
fi
wanted=" $* "
missed=0

stale() {
  echo "$1" >&2
  missed=1
}

# failing_seed CLASSES SUITE FIRST COUNT prints the failure of the lowest seed, and fails if there is none.
failing_seed() {
  simulate "$1:$classpath" "$2" --first-seed "$3" --seeds "$4" >"$scratch/log" || true
  grep '^seed ' "$scratch/log" | sort -n -k2 | sed -n 1p
}

# failing_test CLASSES FILE METHOD prints the first test that fails, and fails if there is none.
failing_test() {
  local built=${2%/src/*}/target/quick class=${2#*/src/test/java/}
  class=${class%.java}
  run_java "$1:$built/test-classes:$built/classes:$(<"$built/test-classpath"):$scratch/junit-platform-console-standalone.jar" \
    org.junit.platform.console.ConsoleLauncher execute --disable-ansi-colors --details=summary \
    --select-class "${class//\//.}" --include-methodname ".*#${3:-.*}" >"$scratch/log" 2>&1 || true
  grep -m1 -oP '^  JUnit Jupiter:\K.*' "$scratch/log"
}

# report NAME FAILURE FAILURE_WITHOUT_THE_BUG
report() {
  if [[ -z $2 ]]; then
    stale "$1 NOT FOUND: $(grep -E 'seeds failed|tests successful' "$scratch/log")"
  elif [[ -n $3 ]]; then
    stale "$1 shows nothing, since this fails without it: $3"
  else
    printf '%-22s %.170s\n' "$1" "$2"
  fi
}

# by_test NAME FILE METHOD
by_test() {
  local with without
  without=$(failing_test "$scratch/none" "$2" "$3") || true
  with=$(failing_test "$scratch/$1" "$2" "$3") || true
  report "$1" "$with" "$without"
}

# by_suite NAME SUITE SEED
by_suite() {
  local with without='' seed
  if with=$(failing_seed "$scratch/$1" "$2" "$3" 1 || failing_seed "$scratch/$1" "$2" 1 "${SEEDS:-20000}"); then
    read -r _ seed _ <<<"$with"
    without=$(failing_seed "$scratch/none" "$2" "$seed" 1) || sed -i -E "s/^plant $1 [^ ]+/plant $1 $2:$seed/" "$bugs"
  fi
  report "$1" "$with" "$without"
}

# plant NAME SUITE[:SEED] FILE OLD NEW [OLD NEW...]
# plant NAME CLASSTest[:METHOD] FILE OLD NEW [OLD NEW...]
plant() {
  local name=$1 finder=${2%:*} part='' file test='' source
  [[ $2 != *:* ]] || part=${2#*:}
  [[ $wanted == "  " || $wanted == *" $name "* ]] || return 0
  file=$(find ./*/src/main -path "*/$3.java")
  [[ -f $file ]] || { stale "$name: expected one file $3.java, but found: ${file:-none}" && return; }
  if [[ $finder == *Test ]]; then
    test=$(find ./*/src/test testing/simulation/src/test -name "$finder.java")
    { [[ -f $test ]] && grep -q "void $part" "$test"; } || { stale "$name: there is no test $2" && return; }
  fi
  source=$(<"$file")
  shift 3
  while (($#)); do
    [[ $source == *"$1"* ]] || { stale "$name: $file no longer has the text: $1" && return; }
    source=${source//"$1"/"$2"}
    shift 2
  done
  [[ -z $only_check ]] || return 0
  mkdir "$scratch/$name"
  echo "$source" >"$scratch/$name/${file##*/}"
  "$JAVA_HOME/bin/javac" -nowarn -proc:none -cp "$classpath" -d "$scratch/$name" "$scratch/$name/${file##*/}"
  if [[ -n $test ]]; then
    by_test "$name" "$test" "$part"
  else
    by_suite "$name" "$finder" "${part:-1}"
  fi
}

for bugs in scripts/planted/*.sh; do
  # shellcheck source=/dev/null
  source "$bugs"
done

exit "$missed"
