#!/usr/bin/env bash
# Times the finance team's work at a sale's size, on three real nodes. Needs curl, jq and GNU time.
set -euo pipefail
usage="usage: [SETTING=VALUE...] finance-drill.sh DRILL COUNT
Drills:
  settlement  sells COUNT legs (at FILL_RATE checkouts a second), and reconciles the gateway's file of them
  pending     sells COUNT legs that all become payable DUE_S after the start, and waits for that
  calls       sells for COUNT half minutes (at FILL_RATE), and then times the other calls. Needs Node.js
Settings: CORES (of each node), FIRST_CPU, TOOL_CPUS, PORT (the first of 900), TPAY, KEEP (a folder for logs)"
(($# == 2)) || { echo "$usage" >&2 && exit 2; }
count=$2
: "${CORES:=2}" "${FIRST_CPU:=0}" "${NODE_CPUS:=24}" "${TOOL_CPUS:=0-5}" "${PORT:=7000}" "${FILL_RATE:=8000}" "${DUE_S:=600}"
source "$(dirname "$(readlink -f "$0")")/rig.sh"
TPAY_URL=$(urls 1 2 3)
export TPAY_URL

timed() { taskset -c "$TOOL_CPUS" /usr/bin/time -f "$1 $2: %e s, %U s of CPU, %M KiB resident" "$tpay" "$@"; }
api() { curl -sf -H "authorization: Bearer $TPAY_ADMIN_KEY" "${@:2}" "$(url 1)$1"; }
utc() { date -u -d "@$1" +%FT%TZ; }

# download_settlements AFTER: adds the gateway's later rows to the file, and prints how many that has.
download_settlements() {
  local rows=$1 got=1
  while ((got > 0)); do
    curl -sf -H "authorization: Bearer $TPAY_GATEWAY_KEY" "$gateway/v1/settlements?after=$rows&limit=10000" >"$folder/page"
    got=$(($(wc -l <"$folder/page") - 1))
    tail -n +$((rows == 0 ? 1 : 2)) "$folder/page" >>"$folder/settlement"
    rows=$((rows + got))
  done
  echo "$rows"
}

drill_settlement() {
  local rows=0
  jq '.duration_s = 60 | .pass = {} | .arrival = [{at_s: 0, rate: 0.3}, {at_s: 5, rate: 1}]' \
    "$scripts/../workloads/peer.json" >"$folder/fill.json"
  while ((rows < count)); do
    # The reconciliation checks the books, so the load's own audit is cut short.
    timeout 66 taskset -c "$TOOL_CPUS" "$tpay" load "$folder/fill.json" --base "$FILL_RATE" --gateway "$gateway" \
      --url "$TPAY_URL" >"$folder/fill.log" 2>&1 || grep -q " offered " "$folder/fill.log" || { cat "$folder/fill.log" && exit 1; }
    rows=$(download_settlements "$rows")
  done
  await "every checkout is final" is_zero open_checkouts
  echo "$(download_settlements "$rows") rows"
  timed reconcile "$folder/settlement"
}

is_zero() { (($(gauge "$1") == 0)); }

# sell_deferred BATCH TIME: 1,000 checkouts of the same 50 sellers.
sell_deferred() {
  jq -n --arg batch "$1" --arg at "$2" '{shopper: "u", currency: "USD", payment_method: "tok_visa",
    legs: [range(50) | {seller: "s-\($batch)-\(.)", amount: 2500, fee: 250, payable_at: $at}]}' >"$folder/order.json"
  api "/v1/checkouts/c-$1-[1-1000]?wait=30" -X PUT -d "@$folder/order.json" --retry 20 --parallel --parallel-immediate \
    --parallel-max 48 >/dev/null 2>&1
}

hurry_gateway() {
  curl -sf -H "authorization: Bearer $TPAY_GATEWAY_KEY" -X PUT -d '{"latency_ms": {"p50": 1, "p99": 2}}' "$gateway/sim/weather" >/dev/null
}

drill_pending() {
  local due_s=$((EPOCHSECONDS + DUE_S)) batch middle_s
  hurry_gateway
  for ((batch = 1; batch <= count / 50000; batch++)); do
    sell_deferred "$batch" "$(utc "$due_s")"
    ((batch != count / 100000)) || middle_s=$EPOCHSECONDS
    ((batch != 1 && batch % 20 != 0)) || show_memory pending_legs
  done
  api "/v1/journal?from=$(utc "${middle_s:-0}")&limit=1000" -o /dev/null -w "a first page from the journal's middle: %{time_total} s\n"
  api /v1/debts -o /dev/null -w "the list of debts: %{time_total} s\n"
  ((EPOCHSECONDS < due_s)) || { echo "the legs fell due during the sale, so raise DUE_S" && exit 1; }
  sleep $((due_s - EPOCHSECONDS))
  patience_s=$((60 + count / 5000))
  await "every leg is released" is_zero pending_legs
  echo "all are released $((EPOCHSECONDS - due_s)) s after their time"
  show_memory pending_legs
  api /v1/trial-balance | jq -ce '.currencies[].accounts[] | select(.account == "seller:*:pending" and .balance == 0)'
  timed verify --json >/dev/null
}

drill_calls() {
  for _ in $(seq "$count"); do add_history; done
  await "every checkout is final" is_zero open_checkouts
  hurry_gateway
  echo "$(history_mb 1) MB of history"
  taskset -c "$TOOL_CPUS" node "$scripts/calls.mjs" "$TPAY_URL"
}

declare -F "drill_$1" >/dev/null || { echo "$usage" >&2 && exit 2; }
found_cluster 3
"drill_$1"
