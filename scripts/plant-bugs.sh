#!/usr/bin/env bash
# Shows that the simulation finds bugs. Each is planted in a temporary copy of one source file.
# A bug's recorded seed is played first. A change to the code may make that seed play another run, so if it passes,
# the seeds from 1 are searched, and the first that fails is recorded in its place.
# Usage: [SEEDS=20000] scripts/plant-bugs.sh [NAME...]
#        scripts/plant-bugs.sh --check   only checks that the text that each bug replaces is still there
set -euo pipefail
cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.."
only_check=
if [[ ${1:-} == --check ]]; then
  only_check=1
  shift
else
  source scripts/simulation.sh
fi
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
wanted=" $* "
missed=0

stale() {
  echo "$1" >&2
  missed=1
}

# failure NAME SUITE FIRST COUNT prints the failure of the lowest seed, and fails if there is none.
failure() {
  simulate "$scratch/$1:$classpath" "$2" --first-seed "$3" --seeds "$4" >"$scratch/$1.log" || true
  grep '^seed ' "$scratch/$1.log" | sort -n -k2 | sed -n 1p
}

# plant NAME SUITE[:SEED] FILE OLD NEW [OLD NEW...]
plant() {
  local name=$1 suite=${2%:*} seed=1 file source first
  [[ $2 != *:* ]] || seed=${2#*:}
  [[ $wanted == "  " || $wanted == *" $name "* ]] || return 0
  file=$(find ./*/src/main -path "*/$3.java")
  [[ -f $file ]] || { stale "$name: expected one file $3.java, but found: ${file:-none}" && return; }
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
  if first=$(failure "$name" "$suite" "$seed" 1 || failure "$name" "$suite" 1 "${SEEDS:-20000}"); then
    printf '%-22s %.170s\n' "$name" "$first"
    read -r _ seed _ <<<"$first"
    sed -i -E "s/^plant $name [^ ]+/plant $name $suite:$seed/" "$bugs"
  else
    printf '%-22s NOT FOUND: %s\n' "$name" "$(tail -1 "$scratch/$name.log")"
    missed=1
  fi
}

for bugs in scripts/planted/*.sh; do
  # shellcheck source=/dev/null
  source "$bugs"
done

exit "$missed"
