#!/usr/bin/env bash
# Packs tessaly-pay-VERSION.tar.gz into the given folder (default: target), and prints its path.
# Unpacked anywhere, its ./tpay needs only a Java 25 runtime.
set -euo pipefail
root=$(dirname "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")")
source "$root/scripts/jdk.sh"
if [[ -z ${TPAY_LIB:-} ]]; then
  source "$root/scripts/build.sh"
  use_current_build
fi

version=$(TPAY_LIB=$TPAY_LIB "$root/tpay" --version)
name=tessaly-pay-${version##* }
out=${1:-$root/target}
stage=$(mktemp -d)
package=$stage/$name
node=
trap '[[ -z $node ]] || kill -9 "$node" 2>/dev/null; rm -rf "$stage"' EXIT

copy_licenses() {
  local jar folder
  for jar in "$package"/lib/*.jar; do
    folder=$package/licenses/$(basename "$jar" .jar)
    mkdir -p "$folder"
    unzip -qq -j -C "$jar" 'META-INF/*license*' 'META-INF/*notice*' -d "$folder" 2>/dev/null || true
  done
  find "$package/licenses" -empty -delete
}

# The pom inside the jar needs its parent, which a release lacks.
write_client_pom() {
  local jackson
  jackson=$(unzip -p "$package/lib/jackson-databind.jar" '*/pom.properties' | sed -n 's/^version=//p')
  cat >"$package/lib/tessaly-client.pom" <<POM
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>pay.tessaly</groupId>
  <artifactId>tessaly-client</artifactId>
  <version>${version##* }</version>
  <dependencies>
    <dependency>
      <groupId>tools.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
      <version>$jackson</version>
    </dependency>
  </dependencies>
</project>
POM
}

# A node makes the document from its routes, and serves it before it has a cluster.
write_openapi() {
  local secret=only-for-openapi address=127.$((RANDOM % 250 + 1)).$((RANDOM % 250)).1:29999
  TPAY_LIB=$TPAY_LIB TPAY_REHEARSAL=off TPAY_JAVA_OPTS=-XX:-AlwaysPreTouch TPAY_ADMIN_KEY=$secret TPAY_CLUSTER_SECRET=$secret \
    TPAY_GATEWAY_KEY=$secret TPAY_WEBHOOK_SECRET=whsec_AAAAAAAA "$root/tpay" node --name n --data "$stage/data" \
    --http "$address" --listen 127.0.0.1:0 --join 127.0.0.1:0 --gateway http://127.0.0.1:0 >"$stage/log" 2>&1 &
  node=$!
  disown
  until grep -qs 'serves clients at' "$stage/log"; do
    kill -0 "$node" 2>/dev/null || fail "a node didn't start: $(<"$stage/log")"
    sleep 0.2
  done
  curl -fsS --noproxy '*' -o "$package/openapi.json" "http://$address/openapi.json"
}

hash curl unzip || fail "a release needs curl and unzip."
mkdir -p "$out" "$package"/{lib,scripts,examples/shop/src}
cp "$TPAY_LIB"/*.jar "$package/lib"
cp "$root"/scripts/{jdk.sh,install-client.sh,drill.sh,finance-drill.sh,upgrade-drill.sh,rig.sh,calls.mjs,fill.mjs,old-orders.mjs,probe.mjs} "$package/scripts"
cp -r "$root"/{tpay,workloads,deploy,docs} "$root"/*.md "$package"
cp "$root/examples/shop/run" "$package/examples/shop"
cp -r "$root/examples/shop/src/main" "$package/examples/shop/src"
sed -i -e '/^\.\/test /d' -e 's/# builds, runs/# runs/' \
  -e 's/^You need Linux, Maven and a JDK 25\(.*\)/You need Linux and Java 25\1 The tests, the simulation, the design journal and some scripts need the source, which this package leaves out./' \
  "$package/README.md"
# The journal stays with the source, so a link to it keeps only its text.
find "$package" -name '*.md' -exec sed -i -E 's#\[([^]]*)\]\([./]*journal/[^)]*\)#\1#g' {} +
copy_licenses
write_client_pom
write_openapi
# The jars are compressed already.
tar -C "$stage" --sort=name --owner=0 --group=0 --mode=go=rX -I 'gzip -1' -cf "$out/$name.tar.gz" "$name"
echo "$out/$name.tar.gz"
