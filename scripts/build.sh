# shellcheck shell=bash
# Sourced by ./tpay. Keeps target/builds/current pointing at the jars of today's source.
# Each build gets a new folder, because a running JVM loads classes from its jars for as long as it lives.

builds=$root/target/builds

# Names, sizes and times, so that a deleted file or a switch to an older branch counts as a change too.
source_fingerprint() {
  (cd "$root" && find pom.xml ./{,testing/}*/pom.xml ./{,testing/}*/src/main -type f -printf '%p %s %T@\n' | LC_ALL=C sort | cksum)
}

is_fresh() {
  [[ -f $builds/current/fingerprint && $(<"$builds/current/fingerprint") == "$(source_fingerprint)" ]]
}

build() {
  local fingerprint folder old
  need_maven
  echo "tpay: building..." >&2
  fingerprint=$(source_fingerprint)
  rm -rf "$root/cli/target/quick/lib"
  (cd "$root" && mvn -B -q -T 1C -Dquick package </dev/null >&2) || fail "the build failed."
  folder=$(mktemp -d "$builds/build-XXXXXX")
  chmod 755 "$folder"
  cp "$root"/cli/target/quick/lib/*.jar "$folder"
  echo "$fingerprint" >"$folder/fingerprint"
  ln -sfn "${folder##*/}" "$builds/current"
  for old in "$builds"/build-*; do
    [[ $old == "$folder" ]] || flock -n "$old" rm -rf "$old" || true
  done
}

# Sets TPAY_LIB. The JVM inherits a shared lock on that folder, which stops later builds from deleting it.
use_current_build() {
  mkdir -p "$builds"
  exec 9<"$builds"
  flock 9
  is_fresh || build 9<&-
  TPAY_LIB=$(readlink -f "$builds/current")
  exec 8<"$TPAY_LIB"
  flock -s 8
  exec 9<&-
}
