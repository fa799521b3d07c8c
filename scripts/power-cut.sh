#!/usr/bin/env bash
# Cuts the power of real nodes under load, one and then all three in turn, and audits what they had acknowledged.
# Each node's data is on a file system of its own, in a temporary file. Shutting that down drops all unsynced writes.
set -euo pipefail
usage="usage: [SETTING=VALUE...] power-cut.sh [--sync-only PERCENT]
It needs root, loop devices, mkfs.ext4, xfs_io (from xfsprogs) and curl.
With --sync-only it runs a build that syncs only so many of its log's writes, and succeeds only if the audit notices.
Settings: RATE, FIRST_CPU, CORES (which all processes share), PORT (the first of 400), NODE_JAVA_OPTS, KEEP (a folder for logs)"
[[ $# == 0 || $* =~ ^--sync-only\ [0-9]{1,2}$ ]] || { echo "$usage" >&2 && exit 2; }
root=$(dirname "$(readlink -f "$0")")/..
source "$root/scripts/jdk.sh"
((EUID == 0)) || fail "mounting file systems needs root."
for tool in mkfs.ext4 xfs_io curl; do command -v $tool >/dev/null || fail "$tool isn't installed."; done
source "$root/scripts/build.sh"
use_current_build
export TPAY_LIB

: "${RATE:=500}" "${FIRST_CPU:=0}" "${CORES:=$(nproc)}" "${PORT:=7000}"
NODE_CPUS=$CORES TOOL_CPUS=$FIRST_CPU-$((FIRST_CPU + CORES - 1))
last_cut_s=150 # The workload counts as healed 20 s later.
source "$root/scripts/rig.sh"
trap 'umount -lq "$folder"/n? || true; rm -f "$folder"/*.img; clean_up' EXIT

skip_syncs() {
  local class=pay/tessaly/cluster/store/Segments
  cp -r "$TPAY_LIB" "$folder/lib"
  TPAY_LIB=$folder/lib
  sed "s/file\.sync();/if (Math.random() * 100 < $1.0) &/" "$root/cluster/src/main/java/$class.java" >"$folder/Segments.java"
  "$JAVA_HOME/bin/javac" -proc:none -cp "$TPAY_LIB/*" -d "$folder" "$folder/Segments.java"
  "$JAVA_HOME/bin/jar" uf "$TPAY_LIB"/tessaly-cluster*.jar -C "$folder" "$class.class"
}

mount_disk() { mount -o loop "$folder/n$1.img" "$folder/n$1"; }

# The disks go first. A process that was killed first would have time to finish the sync that it is in.
cut_power() {
  local node cuts=()
  for node; do
    xfs_io -x -c shutdown "$folder/n$node" &
    cuts+=($!)
  done
  for node in "${cuts[@]}"; do wait "$node"; done
  # A node may have stopped already, at its first failed write.
  stop_nodes KILL "$@" 2>/dev/null || true
  for node; do
    umount "$folder/n$node"
    mount_disk "$node"
  done
}

is_back() {
  local deadline_s=$((SECONDS + 60))
  until is_ready 1 && is_ready 2 && is_ready 3; do
    ((SECONDS < deadline_s)) || return 1
    sleep 0.2
  done
}

[[ $# == 0 ]] || skip_syncs "$2"
for node in 1 2 3; do
  mkdir "$folder/n$node"
  truncate -s 3G "$folder/n$node.img"
  mkfs.ext4 -q "$folder/n$node.img"
  mount_disk $node
done
found_cluster 3

taskset -c "$TOOL_CPUS" "$tpay" load "$root/workloads/power-cut.json" --base "$RATE" --gateway "$gateway" \
  --url "$(urls 1 2 3)" >"$folder/load.log" 2>&1 &
pids[load]=$!
SECONDS=0
sleep 10
recovered=true
for ((cut = 0; SECONDS < last_cut_s; cut++)); do
  if ((cut % 2 == 0)); then victims=($((cut / 2 % 3 + 1))); else victims=(1 2 3); fi
  cut_s=$SECONDS
  cut_power "${victims[@]}"
  start_nodes "${victims[@]}"
  is_back || recovered=false
  echo "At $cut_s s, the power of node ${victims[*]} was cut. All were ready $((SECONDS - cut_s)) s later: $recovered"
  $recovered || break
  sleep "$((2 + RANDOM % 4)).$((RANDOM % 10))"
done

verdict=0
wait "${pids[load]}" || verdict=$?
grep -Ev '^ *[0-9]+ s ' "$folder/load.log"
if [[ $# == 0 ]]; then
  $recovered && ((verdict == 0)) || fail "the cluster didn't pass."
else
  ((verdict == 1)) && grep -Eq '^ *BROKEN +durable' "$folder/load.log" || fail "the audit didn't notice a lost write."
  echo "The audit noticed that the log wasn't synced."
fi
