#!/usr/bin/env bash
# Upgrades a cluster of an earlier release during an audited sale, on real processes. Needs curl, jq and Node.js.
set -euo pipefail
usage="usage: [SETTING=VALUE...] upgrade-drill.sh roll|stop-all OLD_TPAY RATE
  roll      one node at a time, with a roll-back, kills and pauses before and after the level rises
  stop-all  all nodes are killed at once, and start on this build
The cluster has two gateways, and from 0.5 an archive and evicted history. Afterwards it is verified and reconciled, and so is a restore of its archive.
Settings: CORES (of each node), FIRST_CPU, NODE_CPUS (how many all nodes share), TOOL_CPUS, PORT (the first of 900),
  HISTORY_MB (before the sale, at FILL_RATE), SALE_S, PATIENCE_S, ARCHIVE_FLAGS, WORKLOAD, NODE_JAVA_OPTS, TPAY, KEEP (a folder for logs)"
[[ $# == 3 && $1 =~ ^(roll|stop-all)$ ]] || { echo "$usage" >&2 && exit 2; }
way=${1//-/_} old_launcher=$(readlink -f "$2") RATE=$3
: "${CORES:=2}" "${FIRST_CPU:=0}" "${NODE_CPUS:=24}" "${TOOL_CPUS:=24-31}" "${PORT:=7000}"
: "${HISTORY_MB:=200}" "${FILL_RATE:=2000}" "${SALE_S:=180}" "${WARM_S:=15}" "${WINDOW_S:=5}"
source "$(dirname "$(readlink -f "$0")")/rig.sh"
OLD_ORDERS=1000 patience_s=${PATIENCE_S:-120}

# TPAY_LIB would make the old launcher run this build.
old_tpay=$folder/old-tpay
printf '#!/bin/sh\nexec env -u TPAY_LIB %q "$@"\n' "$old_launcher" >"$old_tpay"
chmod +x "$old_tpay"
old_release=$("$old_tpay" --version | grep -oP '\b0\.\K\d+' | head -n 1)

has_archive() { ((old_release >= 5)); }
# Exit status 3 means that the outcome is unknown, and that the command must be repeated.
run() {
  local status=3 tries
  for ((tries = 0; status == 3 && tries < 10; tries++)); do
    status=0
    taskset -c "$TOOL_CPUS" "$@" --url "$(urls 1 2 3)" 2>&1 | tee -a "$folder/commands.log" || status=$?
  done
  return "$status"
}
old_orders() { taskset -c "$TOOL_CPUS" node "$scripts/old-orders.mjs" "$@" "$(urls 1 2 3)"; }
level_is() { [[ $(cluster_json "${2:-1}" | jq -r .feature_level) == "$1" ]]; }
all_ready() { for node in 1 2 3; do await "n$node is ready" is_ready "$node"; done; }
fetches() { gauge 'history_fetches_total{result="succeeded"}'; }
has_evicted() { compgen -G "$folder/n1/shards/*/outlines/*" >/dev/null; }

# restart SIGNAL NODE [LAUNCHER]
restart() {
  stop_nodes "$1" "$2"
  node_tpay=${3:-} start_node "$2"
  await "n$2 is ready" is_ready "$2"
  note "n$2 runs the $([[ -n ${3:-} ]] && echo old || echo new) build after SIG$1"
}

pause() {
  kill -STOP "${pids[$1]}"
  sleep 6
  kill -CONT "${pids[$1]}"
  note "n$1 was paused"
  all_ready
}

found_old_cluster() {
  gateway=$(urls 0 899)
  "$tpay" --version >/dev/null
  start_gateway "$PORT"
  start_gateway $((PORT + 899))
  node_tpay=$old_tpay start_nodes 1 2 3
  for node in 0 899 1 2 3; do await "port $node listens" curl -so /dev/null "$(url "$node")/readyz"; done
  local flags=()
  # shellcheck disable=SC2206
  ! has_archive || { mkdir "$folder/archive" "$folder/spare" && flags=(--archive "$folder/archive" ${ARCHIVE_FLAGS:-}); }
  "$old_tpay" init --url "$(url 1)" --nodes 3 --checkout-shards 2 --ledger-shards 2 "${flags[@]}" >/dev/null
  all_ready
}

write_old_history() {
  old_orders place 0 "$OLD_ORDERS" 200 "$OLD_ORDERS"
  has_archive || return 0
  local spare=()
  ((old_release == 5)) || spare=(--spare "$folder/spare")
  run "$old_tpay" archive keep-local 1MB "${spare[@]}" >/dev/null
  while (($(history_mb 1) < HISTORY_MB)); do
    taskset -c "$TOOL_CPUS" node "$scripts/fill.mjs" 5 "$FILL_RATE" "$(urls 1 2 3)" >"$folder/fill.log"
  done
  await "history is evicted" has_evicted
}

# The workload's own faults of nodes are left out, and a shopper may be refused while a node is down. The audit decides.
# Orders have only the fields that the old release knows.
start_upgrade_sale() {
  jq --argjson seconds "$SALE_S" --argjson old "$old_release" '.duration_s = $seconds | .node_faults = [] | .arrival[-1].at_s = $seconds
    | .gateway[-1].at_s = $seconds - 10 | .pass = {audit_clean: true, final_within_s: 60, heal_at_s: $seconds}
    | del(.client.marketplace | if $old < 5 then . else .retried, .risky_sellers end)' \
    "${WORKLOAD:-$scripts/../workloads/marketplace.json}" >"$folder/sale.json"
  start_load "$folder/sale.json" 1 2 3
  at "$WARM_S"
}

roll() {
  restart TERM 1
  pause 2
  restart TERM 1 "$old_tpay"
  restart KILL 1
  restart KILL 2
  note "$(old_orders refund 0 500 50 100)"
  restart KILL 3 "$old_tpay"
  pause 1
  level_is "0.$old_release" || { echo "the level rose beside an old node" && exit 1; }
  restart TERM 3
}

stop_all() {
  stop_nodes KILL 1 2 3
  start_nodes 1 2 3
  note "all nodes were killed, and start on the new build"
}

# The nodes convert their history as soon as the level has risen, so the faults come at once.
disturb_conversion() {
  await "the level rises" level_is "$("$tpay" --version | grep -oP '\b0\.\d+' | head -n 1)"
  note "the level rose, with $(gauge history_unsealed_bytes) bytes unsealed"
  sleep 1
  restart KILL 2
  pause 3
  restart KILL 1
  stop_nodes KILL 1 2 3
  start_nodes 1 2 3
  all_ready
  note "all nodes were killed, and are back with $(gauge history_unsealed_bytes) bytes unsealed"
  (($(second) < SALE_S)) || { note "the sale had ended, so raise SALE_S" && late=1; }
}

require_clean_audit() {
  wait "${pids[load]}" || true
  echo "events: $(<"$folder/events.txt")"
  [[ -f $folder/report.json ]] || { tail -n 3 "$folder/load.log" && exit 1; }
  sed -n '/^Promises/,$p' "$folder/load.log"
  jq -e '.broken_promises == {}' "$folder/report.json" >/dev/null
}

check_books() {
  old_orders read 0 "$OLD_ORDERS" 200 "$OLD_ORDERS"
  run "$tpay" verify | tail -n 1
}

trial_balance() { curl -sf -m 30 -H "authorization: Bearer $TPAY_ADMIN_KEY" "$(url 1)/v1/trial-balance" | jq -S .; }

# The archive spans the upgrade, and has history that the old release evicted.
take_over() {
  trial_balance >"$folder/before.json"
  stop_nodes KILL 1 2 3
  rm -r "$folder"/n{1,2,3}
  "$tpay" restore "$folder/archive" --into "$folder/restored" --take-over >"$folder/restore.log" 2>&1
  mv "$folder"/restored/* "$folder"
  start_nodes 1 2 3
  all_ready
  trial_balance | diff "$folder/before.json" -
  echo "the restored archive has the same trial balance"
  check_books
}

found_old_cluster
write_old_history
start_upgrade_sale
"$way"
disturb_conversion
require_clean_audit
! has_archive || run "$tpay" archive keep-local 100MB --spare "$folder/spare" >/dev/null
old_orders refund 500 500 100 200
check_books
! has_archive || { echo "$(fetches) reads of evicted history" && (($(fetches) > 0)); }
run "$tpay" reconcile | tail -n 3
! has_archive || take_over
[[ -z ${late:-} ]]
echo "the upgrade from 0.$old_release passed"
