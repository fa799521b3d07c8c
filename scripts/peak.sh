#!/usr/bin/env bash
# Finds the most checkouts a second that nodes on this machine accept: it raises a sale's rate until they refuse.
# With a second count it then adds nodes, and does so again. Each node gets CPUs of its own. Nothing is audited.
set -euo pipefail
usage="usage: peak.sh NODES[:GROWN_TO] CORES_EACH FIRST_CPU TOOL_CPUS TOP_RATE_A_CORE FIRST_PORT [INIT_FLAG...]"
(($# >= 6)) || { echo "$usage" >&2 && exit 2; }
first=${1%:*} grown=${1#*:} cores=$2 first_cpu=$3 tool_cpus=$4 top_rate=$5 port=$6
shift 6
tpay=${TPAY:-$(dirname "$(readlink -f "$0")")/../tpay}
sale=$(dirname "$(readlink -f "$0")")/../workloads/sale.json
folder=$(mktemp -d)
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$folder"' EXIT
secret() { head -c 24 /dev/urandom | base64; }
TPAY_ADMIN_KEY=$(secret) TPAY_CLUSTER_SECRET=$(secret) TPAY_GATEWAY_KEY=$(secret) TPAY_WEBHOOK_SECRET=whsec_$(secret)
export TPAY_ADMIN_KEY TPAY_CLUSTER_SECRET TPAY_GATEWAY_KEY TPAY_WEBHOOK_SECRET
gateway=http://127.0.0.1:$port

start_nodes() {
  local node cpu
  for node in $(seq "$1" "$2"); do
    cpu=$((first_cpu + (node - 1) * cores))
    taskset -c "$cpu-$((cpu + cores - 1))" "$tpay" node --name "n$node" --data "$folder/n$node" --gateway "$gateway" \
      --http "127.0.0.1:$((port + node))" --listen "127.0.0.1:$((port + 100 + node))" \
      --join "127.0.0.1:$((port + 101))" >"$folder/n$node.log" 2>&1 &
  done
}

# Prints the best mean over five seconds of a ramp.
ramp() {
  local nodes=$1 seconds=${RAMP_S:-45} load
  sed -e "s/\"duration_s\": 90/\"duration_s\": $seconds/" -e '/"pass"/s/"windows".*/"windows": []}/' \
    -e "/\"arrival\"/c \"arrival\": [{\"at_s\": 0, \"rate\": 0.05}, {\"at_s\": $seconds, \"rate\": 1}]," "$sale" >"$folder/ramp.json"
  : >"$folder/load.log"
  taskset -c "$tool_cpus" "$tpay" load "$folder/ramp.json" --base $((top_rate * cores * nodes)) --gateway "$gateway" \
    --url "$(seq -f 'http://127.0.0.1:%.0f' -s , $((port + 1)) $((port + nodes)))" >"$folder/load.log" 2>&1 &
  load=$!
  until grep -q waiting "$folder/load.log"; do
    kill -0 $load 2>/dev/null || { cat "$folder/load.log" >&2 && exit 1; }
    sleep 0.2
  done
  kill $load
  tr -d , <"$folder/load.log" | awk -v nodes="$nodes" '$3 == "offered" {
      sum += $6 - last[NR % 5]; last[NR % 5] = $6
      if (sum > best) best = sum
    } END { printf "%d nodes: peak %d a second\n", nodes, best / 5 }'
}

"$tpay" --version >/dev/null
taskset -c "$tool_cpus" "$tpay" gateway --listen "127.0.0.1:$port" >"$folder/gateway.log" 2>&1 &
start_nodes 1 "$first"
[[ $* == *--replicas* ]] || ((first < 5)) || set -- "$@" --replicas 3
"$tpay" init --url "http://127.0.0.1:$((port + 1))" --nodes "$first" "$@" >/dev/null
ramp "$first"
if ((grown > first)); then
  start_nodes $((first + 1)) "$grown"
  sleep 10
  until "$tpay" cluster status --url "http://127.0.0.1:$((port + 1))" | grep -q " $grown nodes.* 0 moving"; do sleep 1; done
  ramp "$grown"
fi
