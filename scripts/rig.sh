# shellcheck shell=bash
# Sourced by drill.sh. Runs a gateway, nodes on CPUs of their own and an audited sale, all on this machine.

scripts=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
tpay=${TPAY:-$scripts/../tpay}
folder=$(mktemp -d)
: >"$folder/events.txt"
declare -A pids node_flags
node_env=() load_flags=()
secret() { head -c 24 /dev/urandom | base64; }
TPAY_ADMIN_KEY=$(secret) TPAY_CLUSTER_SECRET=$(secret) TPAY_GATEWAY_KEY=$(secret) TPAY_WEBHOOK_SECRET=whsec_$(secret)
export TPAY_ADMIN_KEY TPAY_CLUSTER_SECRET TPAY_GATEWAY_KEY TPAY_WEBHOOK_SECRET
gateway=http://127.0.0.1:$PORT

clean_up() {
  # shellcheck disable=SC2046
  kill -9 $(jobs -p) 2>/dev/null || true
  # The relay is no job, and ends with its input.
  [[ -z ${relay_input:-} ]] || exec {relay_input}>&-
  wait 2>/dev/null
  [[ -z ${KEEP:-} ]] || { mkdir -p "$KEEP" && cp -r "$folder"/*.* "$KEEP"; }
  rm -rf "$folder"
}
trap clean_up EXIT

url() { echo "http://127.0.0.1:$((PORT + $1))"; }
urls() { for node; do url "$node"; done | paste -sd,; }
listen_port() { echo $((PORT + 300 + $1)); }
advertised_port() { echo $((PORT + ${relayed:-0} * 100 + 300 + $1)); }
cluster() { taskset -c "$TOOL_CPUS" "$tpay" cluster "$@" --url "$(urls 1 2 3)"; }
cluster_json() { curl -sf -m 5 -H "authorization: Bearer $TPAY_ADMIN_KEY" "$(url "${1:-1}")/v1/cluster"; }

# Nodes take the CPUs in turn, and share them once those run out.
start_node() {
  local node=$1 cpu
  cpu=$((FIRST_CPU + (node - 1) * CORES % NODE_CPUS))
  # shellcheck disable=SC2086
  TPAY_JAVA_OPTS=${NODE_JAVA_OPTS:-} taskset -c "$cpu-$((cpu + CORES - 1))" env "${node_env[@]}" "${node_tpay:-$tpay}" node --name "n$node" \
    --data "$folder/n$node" --gateway "$gateway" --http "127.0.0.1:$((PORT + node))" \
    --listen "127.0.0.1:$(listen_port "$node")" --advertise "127.0.0.1:$(advertised_port "$node")" \
    --join "127.0.0.1:$(advertised_port 1),127.0.0.1:$(advertised_port 2)" ${node_flags[$node]:-} \
    >>"$folder/n$node.log" 2>&1 &
  pids[$node]=$!
  echo $! >"$folder/n$node.pid"
}

# start_relay NODES: sends the traffic between nodes that start later through `tpay relay`.
start_relay() {
  relayed=1
  "$tpay" --version >/dev/null
  # shellcheck disable=SC2046
  exec {relay_input}> >(exec taskset -c "$TOOL_CPUS" "$tpay" relay --first-port $((PORT + 100)) $(seq -f "$folder/n%g.pid" "$1"))
}

cut_off() { echo "$1" >&"$relay_input"; }
reconnect() { cut_off 0; }

start_nodes() { for node; do start_node "$node"; done; }

# stop_nodes SIGNAL NODE...
stop_nodes() {
  local signal=$1 node
  shift
  for node; do kill "-$signal" "${pids[$node]}"; done
  for node; do wait "${pids[$node]}" 2>/dev/null || true; done
}

start_gateway() { taskset -c "$TOOL_CPUS" "$tpay" gateway --listen "127.0.0.1:$1" >>"$folder/gateway.log" 2>&1 & }

found_cluster() {
  "$tpay" --version >/dev/null
  start_gateway "$PORT"
  pids[gateway]=$!
  # shellcheck disable=SC2046
  start_nodes $(seq "$1")
  await "$1 nodes listen" curl -so /dev/null "$(url "$1")/readyz"
  local flags=${INIT_FLAGS:-}
  # Three replicas unless asked, so that figures stay comparable.
  (($1 < 5)) || [[ $flags == *--replicas* ]] || flags+=" --replicas 3"
  # shellcheck disable=SC2086
  "$tpay" init --url "$(url 1)" --nodes "$1" $flags >/dev/null
  for node in $(seq "$1"); do await "n$node is ready" is_ready "$node"; done
}

is_ready() { curl -sf -m 2 -o /dev/null "$(url "$1")/readyz"; }

# Whether this many nodes have replicas, all are current, none is splitting, and no replica or leader is on its way elsewhere.
is_settled() {
  cluster_json | jq -en --argjson nodes "$1" 'input.shards | ([.[].replicas[]] | unique | length) == $nodes
    and all(.move == null and .splitting_from == null and .leader == .preferred_leader and all(.replica_states[]; . == "current"))' >/dev/null 2>&1
}

# await WHAT COMMAND...
await() {
  local deadline=$((SECONDS + ${patience_s:-120}))
  until "${@:2}"; do
    ((SECONDS < deadline)) || { echo "gave up waiting until $1" && cat "$folder/events.txt" && exit 1; }
    sleep 0.25
  done
}

now_ms() { date +%s%3N; }
second() { echo $((($(now_ms) - origin_ms) / 1000)); }
note() { printf '%s:%s; ' "$(second)" "$*" >>"$folder/events.txt"; }
at() { while (($(second) < $1)); do sleep 0.1; done; }

# start_sale SECONDS HEAL_AT_S NODE...: WORKLOAD or sale.json, at its full rate from RAMP_S on, in windows of WINDOW_S.
start_sale() {
  duration_s=$1
  : >"$folder/events.txt"
  rm -f "$folder/load.log" "$folder/report.json"
  jq --argjson seconds "$1" --argjson heal "$2" --argjson ramp "$RAMP_S" --argjson from "$WARM_S" \
    --argjson window "$WINDOW_S" '.duration_s = $seconds | .pass.heal_at_s = $heal | .node_faults = []
    | del(.client.realism | .tls, .stored_key)
    | .arrival = [{at_s: 0, rate: 0.05}, {at_s: $ramp, rate: 1}, {at_s: $seconds, rate: 1}]
    | .pass.windows = [{from_s: $from, to_s: $seconds, min_completed_x: 0}]
      + [range($from; $seconds; $window) | {from_s: ., to_s: ([. + $window, $seconds] | min), min_accepted_share: 0.99}]' \
    "${WORKLOAD:-$scripts/../workloads/sale.json}" >"$folder/sale.json"
  start_load "$folder/sale.json" "${@:3}"
}

# start_load WORKLOAD NODE...
start_load() {
  taskset -c "$TOOL_CPUS" "$tpay" load "$1" --base "$RATE" --gateway "$gateway" --url "$(urls "${@:2}")" \
    "${load_flags[@]}" --json "$folder/report.json" >"$folder/load.log" 2>&1 &
  pids[load]=$!
  until grep -qs " offered " "$folder/load.log"; do
    kill -0 "${pids[load]}" 2>/dev/null || { cat "$folder/load.log" && exit 1; }
    sleep 0.05
  done
  origin_ms=$(($(now_ms) - 1000))
}

# Offers what is missing of HOLDS, and 5 million at most: manual checkouts of sale.json's carts, audited and left open.
place_holds() {
  local missing=$((HOLDS - $(gauge parked_holds)))
  rm -f "$folder/fill.json"
  jq --argjson seconds $(((missing < 5000000 ? missing : 5000000) / FILL_RATE + 6)) '.duration_s = $seconds | .pass = {}
    | .arrival = [{at_s: 0, rate: 0}, {at_s: 10, rate: 1}] | .gateway = [{at_s: 0, latency_ms: {p50: 20, p99: 100}}]
    | .client = {manual_capture: {share: 1, left_open: 1}}' "$scripts/../workloads/sale.json" >"$folder/holds.json"
  taskset -c "$TOOL_CPUS" "$tpay" load "$folder/holds.json" --base "$FILL_RATE" --gateway "$gateway" --url "$(urls 1 2 3)" \
    --json "$folder/fill.json" >"$folder/fill.log" 2>&1 || [[ -f $folder/fill.json ]] || { cat "$folder/fill.log" && exit 1; }
}

# Uncompressed. The file is sparse, and as long as the whole history.
history_mb() { du --apparent-size -cB 1000000 "$folder/n$1"/shards/*/history | tail -n 1 | cut -f 1; }

# Half a minute of sale.json's carts at FILL_RATE. The sale that follows audits the books, so this run's audit is cut short.
add_history() {
  jq '.duration_s = 30 | .pass = {} | .arrival = [{at_s: 0, rate: 0.3}, {at_s: 5, rate: 1}]' \
    "$scripts/../workloads/sale.json" >"$folder/history.json"
  timeout 37 taskset -c "$TOOL_CPUS" "$tpay" load "$folder/history.json" --base "$FILL_RATE" --gateway "$gateway" \
    --url "$(urls 1 2 3)" >"$folder/fill.log" 2>&1 || grep -q " offered " "$folder/fill.log" || { cat "$folder/fill.log" && exit 1; }
}

# gauge NAME: its sum over three nodes.
gauge() {
  for node in 1 2 3; do curl -s -m 5 -H "authorization: Bearer $TPAY_ADMIN_KEY" "$(url "$node")/metrics"; done |
    awk -v name="tpay_$1" '$1 == name { sum += $2 } END { printf "%d", sum }'
}

# show_memory [GAUGE]
show_memory() {
  local jcmd waiting=${1:-parked_holds}
  jcmd=$(dirname "$(readlink "/proc/${pids[1]}/exe")")/jcmd
  echo "$(gauge "$waiting") ${waiting/_/ }; n1 has" \
    "$("$jcmd" "${pids[1]}" GC.class_histogram | awk '$1 == "Total" { printf "%d", $3 / 2^20 }') MiB of live heap," \
    "$(($(ps -o rss= -p "${pids[1]}") / 1024)) MiB resident and $(du -sm "$folder/n1" | cut -f 1) MiB on disk"
}

# probe SECONDS NODE...: notes the longest that any write through these nodes took to be accepted.
probe() {
  note "$(taskset -c "$TOOL_CPUS" node "$scripts/probe.mjs" "$1" "$(urls "${@:2}")")"
}

cpu_ticks() { awk '{ print $14 + $15 }' "/proc/${pids[$1]}/stat"; }

# Ticks by the first letters of the threads' names, over these nodes.
thread_ticks() {
  for node; do cat "/proc/${pids[$node]}"/task/*/stat 2>/dev/null || true; done |
    sed -E 's/^[0-9]+ \(([A-Za-z]+[12]?).*\) /\1 /' | awk '{ ticks[$1] += $13 + $14 } END { for (name in ticks) print name, ticks[name] }'
}

# note_cpu SECONDS NODE...: the share of a core that each process uses over the next seconds.
note_cpu() {
  local name used=() threads
  local -A before
  threads=$(thread_ticks "${@:2}")
  for name in gateway load "${@:2}"; do before[$name]=$(cpu_ticks "$name"); done
  sleep "$1"
  for name in gateway load "${@:2}"; do used+=($((($(cpu_ticks "$name") - before[$name]) / $1))); done
  note "CPU% gateway ${used[0]}, load ${used[1]}, nodes least/median/most $(printf '%s\n' "${used[@]:2}" | sort -n |
    awk '{ each[NR] = $1 } END { printf "%d/%d/%d", each[1], each[int((NR + 1) / 2)], each[NR] }')," \
    "mean$(thread_ticks "${@:2}" | awk -v per=$(($1 * ($# - 1))) 'NR == FNR { old[$1] = $2; next }
      $2 - old[$1] >= per { printf " %s %d", $1, ($2 - old[$1]) / per }' <(echo "$threads") -)"
}

refusals() {
  tr -d , <"$folder/load.log" | awk -v from="$WARM_S" -v window="$WINDOW_S" '$3 == "offered" && $1 > from {
      at = int(($1 - from - 1) / window); offered[at] += $4; refused[at] += $8; errors += $10
      recent += $6 - accepted[NR % 5]; accepted[NR % 5] = $6
      if (recent > best) best = recent
    } END {
      printf "refusals per 100 offered:"
      for (each = 0; each <= at; each++) printf " %.0f", 100 * refused[each] / (offered[each] + 1)
      printf "; %d unanswered; best five seconds accepted %d/s\n", errors, best / 5
    }'
}

interrupted() {
  set +e
  echo "interrupted at: $(tail -n 1 "$folder/load.log" | tr -s ' ')"
  echo "events: $(<"$folder/events.txt")"
  refusals
  grep -hE "ERROR|OutOfMemory" "$folder"/{n[0-9]*,gateway,load}.log | head -n 2 | cut -c -200
  exit 124
}
trap interrupted TERM INT

# Waits for the audit and sums the run up. Fails unless the audit is clean and every window accepted 99%.
report() {
  local status=0
  wait "${pids[load]}" || status=$?
  echo "events: $(<"$folder/events.txt")$(second):audited"
  [[ -f $folder/report.json ]] || { tail -n 3 "$folder/load.log" && return 1; }
  refusals
  jq -r 'def whole: if . == null then "-" else round end;
    "accepted %: \([.limits[] | select(.field == "min_accepted_share") | (.value // 0) * 1000 | floor / 10] | join(" "))",
    "\(.completed_per_s | whole) completed/s; ms: submit p99 \(.submit_p99_ms | whole), added p50/p99 \(.overhead_p50_ms | whole)/\(.overhead_p99_ms | whole), generator lag \(.generator_lag_p99_ms | whole); last final \(.heal_to_last_final_s | whole) s after heal",
    "\(.verdict), audit \(if .audit_clean then "clean" else .broken_promises | map_values([.count, .examples[0][:120]]) end) \(.partial_because | map(.[:50]) | join("; "))"' \
    "$folder/report.json"
  # A probe's declined checkouts and the voids of old holds aren't the load's own, which makes its verdict PARTIAL.
  ((status == 0)) || { ((status == 2)) && grep -qE "slowest write|voids" "$folder/events.txt"; }
}
