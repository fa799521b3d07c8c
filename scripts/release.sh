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
trap 'rm -rf "$stage"' EXIT

mkdir -p "$out" "$stage/$name"/{lib,scripts}
cp "$TPAY_LIB"/*.jar "$stage/$name/lib"
cp "$root/scripts/jdk.sh" "$stage/$name/scripts"
shopt -s nullglob
cp -r "$root"/{tpay,workloads,deploy,docs,journal} "$root"/*.md "$stage/$name"
# The archive has no source to test.
sed -i '/^\.\/test /d' "$stage/$name/README.md"
# The jars are compressed already.
tar -C "$stage" --sort=name --owner=0 --group=0 --mode=go=rX -I 'gzip -1' -cf "$out/$name.tar.gz" "$name"
echo "$out/$name.tar.gz"
