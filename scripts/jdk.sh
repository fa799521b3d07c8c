# shellcheck shell=bash
# Sourced by ./tpay and ./test. Points JAVA_HOME at a JDK 25, or exits saying what to install.

fail() {
  echo "tpay: $*" >&2
  exit 1
}

find_jdk() {
  local on_path home
  on_path=$(command -v java) && on_path=$(readlink -f "$on_path")
  for home in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -x $home/bin/java ]] && grep -qs '^JAVA_VERSION="25[."]' "$home/release"; then
      export JAVA_HOME=$home
      return
    fi
  done
  fail "no JDK 25 found. Install one (the package openjdk-25-jdk, or Temurin 25 from https://adoptium.net)," \
    "and set JAVA_HOME if it isn't under /usr/lib/jvm."
}

need_maven() {
  command -v mvn >/dev/null || fail "building needs Maven 3.8 or later. Install the package maven."
}

find_jdk
