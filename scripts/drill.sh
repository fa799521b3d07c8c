#!/usr/bin/env bash
# Plays an audited sale on real processes while the cluster changes or fails. Needs curl, jq and Node.js.
set -euo pipefail
usage="usage: [SETTING=VALUE...] drill.sh DRILL RATE
Drills:
  steady        NODES nodes hold the rate
  reshape       3 nodes grow to 6, and are drained to 3 again
  grow          3 nodes grow to NODES, and their checkout shards split. With OLD_TPAY they start on that build, and upgrade first
  restart       each of 3 nodes gets SIGTERM and is started again, as soon as the last one is ready
  failover      one of 3 nodes is cut off, then frozen, then killed
  no-ledger     3 ledger nodes are dead for a minute, beside 3 orchestrators
  one-ledger    one ledger shard takes the whole sale on 3 nodes of its own, and its leader's CPU is noted
  two-down      one of 3 nodes restarts while another is dead, which comes back 15 s later
  two-lost      two of 5 nodes with five replicas are killed and their disks deleted, and two new nodes take their place
  take-over     all 3 nodes are killed and their disks deleted, and the cluster is restored from its archive
  trailing      all 3 nodes are killed, and what a restore of their trailing archive would lose is noted. They then start again
  store-outage  the folder of a waiting archive is gone for OUTAGE_S, and a node's heap is noted
  budget        3 nodes play a sale within BUDGET of disk each. Old orders are then read and refunded, and a node is rebuilt
  no-directory  two of the directory's three nodes are killed, which share no other shard
  zone          one of ZONES zones of NODES nodes is killed for 20 s
  region        6 nodes keep five replicas in 3 zones, and the zone that leads is dead for 90 s
  gateway-outage  the first of two gateways is silent for five minutes
  gateway-swap  a third gateway is added, the first is retired, and the books are reconciled
  holds         the sale alone, then beside HOLDS open holds (placed at FILL_RATE), where a node is killed
  expiry        HOLDS holds all end as the sale begins. Needs libfaketime, which places them 8 days ago
  rebuild       3 nodes get HISTORY_MB of history each (at FILL_RATE); one is replaced, and then the new one is wiped.
                LARGE_ORDERS=1 fills it with orders of 3.7 KB, which is much quicker
  full-books    3 nodes play a sale, and their disks are measured. Old orders are read, two backups are taken, and a node is rebuilt
Settings: NODES, ZONES, CORES (of each node), FIRST_CPU, NODE_CPUS (how many all nodes share), TOOL_CPUS,
  PORT (the first of 900), RAMP_S, WARM_S, HOLD_S, WINDOW_S, OUTAGE_S, BUCKET and SPARE (its stores), WORKLOAD, INIT_FLAGS, NODE_JAVA_OPTS, TPAY, OLD_TPAY, KEEP (a folder for logs)"
(($# == 2)) || { echo "$usage" >&2 && exit 2; }
drill=${1//-/_} RATE=$2
: "${NODES:=3}" "${ZONES:=3}" "${CORES:=1}" "${FIRST_CPU:=0}" "${NODE_CPUS:=24}" "${TOOL_CPUS:=24-31}" "${PORT:=7000}"
: "${HOLDS:=1000000}" "${FILL_RATE:=30000}" "${HISTORY_MB:=20000}" "${BUDGET:=4GB}"
: "${RAMP_S:=30}" "${WARM_S:=40}" "${HOLD_S:=30}" "${WINDOW_S:=5}" "${OUTAGE_S:=45}"
source "$(dirname "$(readlink -f "$0")")/rig.sh"
mapfile -t all < <(seq "$NODES")

drill_steady() {
  found_cluster "$NODES"
  start_sale $((WARM_S + HOLD_S)) 0 "${all[@]}"
  at "$WARM_S"
  note_cpu $((HOLD_S - 2)) "${all[@]}"
}

drill_reshape() {
  found_cluster 3
  start_sale $((WARM_S + 4 * HOLD_S)) 0 1 2 3 4 5 6
  at "$WARM_S"
  start_nodes 4 5 6
  note "3 nodes start"
  await "the cluster has grown" is_settled 6
  sleep 2
  await "the cluster has grown" is_settled 6
  note "grown"
  at $((WARM_S + 2 * HOLD_S + HOLD_S / 3))
  note "removing 3"
  local removals=()
  for node in 4 5 6; do
    cluster remove "n$node" >/dev/null 2>&1 &
    removals+=($!)
  done
  wait "${removals[@]}"
  stop_nodes TERM 4 5 6
  await "the cluster has shrunk" is_settled 3
  note "shrunk"
  require_load
}

drill_grow() {
  node_tpay=${OLD_TPAY:-}
  found_cluster 3
  node_tpay=
  start_sale $((WARM_S + 4 * HOLD_S)) 0 1 2 3
  at "$WARM_S"
  for node in ${OLD_TPAY:+1 2 3}; do
    stop_nodes TERM "$node"
    start_node "$node"
    await "n$node is ready" is_ready "$node"
    note "n$node upgraded"
  done
  note "$(checkout_shards) checkout shards; $((NODES - 3)) nodes start"
  start_nodes "${all[@]:3}"
  patience_s=$((4 * HOLD_S))
  await "the cluster has grown" is_settled "$NODES"
  sleep 2
  await "the cluster has grown" is_settled "$NODES"
  note "grown, to $(checkout_shards)"
  require_load
}

checkout_shards() { cluster_json | jq '[.shards[] | select(.kind == "orchestrator")] | length'; }

drill_restart() {
  found_cluster 3
  start_sale $((WARM_S + 3 * HOLD_S)) 0 1 2 3
  at "$WARM_S"
  for node in 1 2 3; do
    note "n$node stops"
    stop_nodes TERM "$node"
    start_node "$node"
    await "n$node is ready" is_ready "$node"
    note "ready"
    [[ -z ${SETTLE:-} ]] || await "its leaders are back" is_settled 3
  done
  await "the leaders are back" is_settled 3
  note "settled"
  require_load
}

drill_failover() {
  start_relay 3
  found_cluster 3
  start_sale $((WARM_S + 3 * HOLD_S)) $((WARM_S + 2 * HOLD_S + 8)) 1 2 3
  strike 0 "cut off" cut_off 3
  reconnect
  strike 1 "frozen" kill -STOP "${pids[3]}"
  kill -CONT "${pids[3]}"
  strike 2 "killed" stop_nodes KILL 3
  start_node 3
}

# strike TURN WHAT COMMAND...
strike() {
  at $((WARM_S + $1 * HOLD_S - 1))
  probe 7 1 2 &
  local probing=$!
  sleep 1
  note "n3, leading $(cluster_json | jq '[.shards[] | select(.leader == "n3")] | length'), is $2"
  "${@:3}"
  wait "$probing"
}

drill_no_ledger() {
  for node in 1 2 3; do node_flags[$node]="--roles orchestrator" node_flags[$((node + 3))]="--roles ledger"; done
  found_cluster 6
  start_sale $((WARM_S + 60 + 2 * HOLD_S)) $((WARM_S + 60)) 1 2 3
  at "$WARM_S"
  stop_nodes KILL 4 5 6
  note "the ledger is killed"
  for after_s in 20 40 60; do
    at $((WARM_S + after_s))
    note "$(curl -s -m 5 -H "authorization: Bearer $TPAY_ADMIN_KEY" "$(url 1)/metrics" |
      awk '/^[a-z_]*outbox_entries/ { sum += $2 } END { printf "n1 queues %d entries", sum }')" \
      "in $(($(ps -o rss= -p "${pids[1]}") / 1024)) MiB"
  done
  start_nodes 4 5 6
  note "it starts"
}

drill_one_ledger() {
  for node in 1 2 3; do node_flags[$node]="--roles orchestrator" node_flags[$((node + 3))]="--roles ledger"; done
  INIT_FLAGS="--ledger-shards 1 ${INIT_FLAGS:-}" found_cluster 6
  start_sale $((WARM_S + HOLD_S)) 0 1 2 3
  at "$WARM_S"
  note_cpu $((HOLD_S - 2)) "$(cluster_json | jq -r '.shards[] | select(.kind == "ledger") | .leader[1:]')"
}

drill_two_down() {
  found_cluster 3
  start_sale $((WARM_S + 20 + HOLD_S)) $((WARM_S + 20)) 1 2 3
  at "$WARM_S"
  stop_nodes KILL 3
  note "n3 is killed"
  at $((WARM_S + 5))
  stop_nodes TERM 2
  start_node 2
  note "n2 restarts"
  at $((WARM_S + 20))
  start_node 3
  note "n3 starts"
  await "n3 is ready" is_ready 3
  note "ready"
}

drill_two_lost() {
  INIT_FLAGS="${INIT_FLAGS:-} --replicas 5" found_cluster 5
  start_sale $((WARM_S + 70 + HOLD_S)) $((WARM_S + 8)) 1 2 3
  at $((WARM_S - 1))
  probe 7 1 2 3 &
  local probing=$!
  sleep 1
  stop_nodes KILL 4 5
  note "n4 and n5 are gone"
  wait "$probing"
  rm -r "$folder"/n{4,5}
  start_nodes 6 7
  await "both are replaced" is_current_everywhere n6 n7
  note "replaced"
  require_load
}

drill_no_directory() {
  # With the roles apart, two of the directory's nodes can share no other shard.
  for node in 1 3 5; do node_flags[$node]="--roles orchestrator" node_flags[$((node + 1))]="--roles ledger"; done
  INIT_FLAGS="${INIT_FLAGS:-} --directory-replicas 3" found_cluster 6
  local lost
  mapfile -t lost < <(cluster_json | jq -r '.shards[0].replicas | map(.[1:] | tonumber) | unique_by(. % 2)[]')
  ((${#lost[@]} == 2)) || { echo "the directory's nodes all have one role" && exit 1; }
  start_sale $((WARM_S + 2 * HOLD_S)) $((WARM_S + HOLD_S)) 1 2 3 4 5 6
  at "$WARM_S"
  stop_nodes KILL "${lost[@]}"
  note "nodes ${lost[*]} are killed"
  at $((WARM_S + 5))
  cluster_json 6 >/dev/null && note "the directory STILL answers" || note "the directory doesn't answer"
  at $((WARM_S + HOLD_S))
  start_nodes "${lost[@]}"
  note "they start"
}

drill_zone() {
  local lost=() others=()
  for node in "${all[@]}"; do
    node_flags[$node]="--zone z$((node % ZONES))"
    if ((node % ZONES == 0)); then lost+=("$node"); else others+=("$node"); fi
  done
  local began_s=$SECONDS
  found_cluster "$NODES"
  echo "all $NODES nodes serve $((SECONDS - began_s)) s after the first was started"
  start_sale $((WARM_S + 30 + HOLD_S)) $((WARM_S + 30)) "${all[@]}"
  at "$WARM_S"
  note_cpu 9 "${all[@]}"
  probe 15 "${others[@]}" &
  local probing=$!
  at $((WARM_S + 10))
  stop_nodes KILL "${lost[@]}"
  note "${#lost[@]} nodes are killed"
  wait "$probing"
  at $((WARM_S + 30))
  start_nodes "${lost[@]}"
  note "they start"
}

drill_region() {
  for node in 1 2 3 4 5 6; do node_flags[$node]="--zone z$((node % 3))"; done
  INIT_FLAGS="--replicas 5" found_cluster 6
  cluster leader-zone z0 z1 >/dev/null
  await "z0 leads" is_led_by n3 n6
  start_sale $((WARM_S + 90 + HOLD_S)) $((WARM_S + 90)) 1 4
  at "$WARM_S"
  local replicas
  replicas=$(cluster_json | jq -c '[.shards[].replicas]')
  probe 15 1 4 &
  local probing=$!
  stop_nodes KILL 3 6
  note "z0 is killed"
  await "z1 leads" is_led_by n1 n4
  note "z1 leads"
  wait "$probing"
  at $((WARM_S + 90))
  start_nodes 3 6
  note "z0 starts"
  await "z0 leads" is_led_by n3 n6
  note "z0 leads"
  [[ $(cluster_json | jq -c '[.shards[].replicas]') == "$replicas" ]] || { echo "replicas were rebuilt" && exit 1; }
}

is_led_by() { cluster_json | jq -en '[input.shards[].leader] - $ARGS.positional == []' --args "$@" >/dev/null 2>&1; }

found_with_two_gateways() {
  gateway=$(urls 0 899)
  "$tpay" --version >/dev/null
  start_gateway $((PORT + 899))
  found_cluster 3
}

drill_gateway_outage() {
  found_with_two_gateways
  start_load "$scripts/../workloads/gateway-outage.json" 1 2 3
}

drill_gateway_swap() {
  found_with_two_gateways
  start_gateway $((PORT + 898))
  await "the third gateway listens" curl -so /dev/null "$(url 898)"
  gateway=$(urls 0 898 899)
  start_load "$scripts/../workloads/gateway-swap.json" 1 2 3
  at 35
  TPAY_NEW_GATEWAY_KEY=$TPAY_GATEWAY_KEY TPAY_NEW_WEBHOOK_SECRET=$TPAY_WEBHOOK_SECRET gateways set third "$(url 898)"
  note "added"
  at 60
  gateways drain gateway-1
  note "draining"
  await "the first gateway is retired" gateways retire gateway-1
  note "retired"
  report
  "$tpay" reconcile --url "$(url 1)"
  exit
}

gateways() { taskset -c "$TOOL_CPUS" "$tpay" gateways "$@" --url "$(url 1)" >>"$folder/commands.log" 2>&1; }

drill_holds() {
  found_cluster 3
  start_sale $((WARM_S + HOLD_S)) 0 1 2 3
  at "$WARM_S"
  note_cpu $((HOLD_S - 2)) 1 2 3
  echo "with no holds"
  report || true
  while lacks_holds; do
    show_memory
    place_holds
    jq -e .audit_clean "$folder/fill.json" >/dev/null || { cat "$folder/fill.log" && exit 1; }
  done
  show_memory
  start_sale $((WARM_S + 2 * HOLD_S)) $((WARM_S + HOLD_S + 8)) 1 2 3
  at "$WARM_S"
  note_cpu $((HOLD_S - 2)) 1 2 3
  strike 1 "killed" stop_nodes KILL 3
  start_node 3
  await "n3 is ready" is_ready 3
  note "ready"
}

drill_expiry() {
  local shim
  shim=$(find /usr/lib -name libfaketimeMT.so.1 -print -quit)
  [[ -n $shim ]] || { echo "this drill needs the package libfaketime" && exit 2; }
  node_env=("LD_PRELOAD=$shim" FAKETIME=-8d FAKETIME_DONT_FAKE_MONOTONIC=1 FAKETIME_FORCE_MONOTONIC_FIX=0 NO_FAKE_STAT=1)
  found_cluster 3
  # The audit can't pass while the nodes' clocks are wrong.
  while lacks_holds; do place_holds; done
  show_memory
  stop_nodes KILL 1 2 3
  node_env=()
  start_nodes 1 2 3
  for node in 1 2 3; do await "n$node is ready" is_ready "$node"; done
  start_sale $((WARM_S + 2 * HOLD_S)) 0 1 2 3
  until (($(gauge parked_holds) == 0 || $(second) > duration_s)); do
    note "$(gauge parked_holds) parked"
    sleep 10
  done
  await "the last holds are woken" has_no_holds
  note "none is parked"
  sleep 5
  note "$(curl -s -H "authorization: Bearer $TPAY_GATEWAY_KEY" "$gateway/sim/stats" | jq '.answers.void["200"]') voids"
}

drill_rebuild() {
  found_cluster 3
  while (($(history_mb 1) < HISTORY_MB)); do
    if [[ -n ${LARGE_ORDERS:-} ]]; then
      taskset -c "$TOOL_CPUS" node "$scripts/fill.mjs" 30 "$FILL_RATE" "$(urls 1 2 3)" >"$folder/fill.log"
    else
      add_history
    fi
  done
  local took_s=$((HOLD_S + HISTORY_MB / 50))
  patience_s=$((120 + 10 * took_s))
  start_sale $((WARM_S + 2 * took_s)) 0 1 2
  at $((WARM_S - 10))
  probe 10 1 2
  rebuild "replaces n3" cluster remove n3
  stop_nodes TERM 3
  rm -r "$folder/n3"
  at $((WARM_S + took_s))
  stop_nodes KILL 4
  rm -r "$folder/n4"
  rebuild "is wiped" true
  require_load
}

# rebuild WHAT COMMAND...: starts an empty n4, and times it until it has every shard.
rebuild() {
  local began_s=$SECONDS
  start_node 4
  note "n4 $1"
  probe 10 1 2 &
  await "n4 is ready" is_ready 4
  "${@:2}" >/dev/null 2>&1
  await "n4 has every shard" is_current_everywhere n4
  note "it has $(history_mb 4) MB after $((SECONDS - began_s)) s"
}

is_current_everywhere() {
  cluster_json | jq -en 'input.shards
    | all(.move == null and $ARGS.positional - .replicas == [] and all(.replica_states[]; . == "current"))' --args "$@" >/dev/null 2>&1
}

lacks_holds() { (($(gauge parked_holds) < HOLDS)); }
has_no_holds() { (($(gauge parked_holds) == 0)); }

drill_take_over() {
  mkdir "$folder/archive"
  INIT_FLAGS="${INIT_FLAGS:-} --archive ${BUCKET:-$folder/archive}" found_cluster 3
  # The repeats that pile up in the outage come to many times the sale's own calls, by which the generator would size itself.
  load_flags=(--threads $((($(taskset -c "$TOOL_CPUS" nproc) + 1) / 2)))
  start_sale $((WARM_S + OUTAGE_S + HOLD_S)) $((WARM_S + OUTAGE_S)) 1 2 3
  at "$WARM_S"
  stop_nodes KILL 1 2 3
  note "all are killed, with $(history_mb 1) MB of history and $(du -sm "$folder/archive" | cut -f 1) MiB in the archive"
  rm -r "$folder"/n{1,2,3}
  "$tpay" restore "${BUCKET:-$folder/archive}" --into "$folder/restored" --take-over 2>&1 |
    while read -r line; do [[ $line != *Sealing* ]] || note "replayed"; echo "$line"; done >"$folder/restore.log"
  note "restored"
  mv "$folder"/restored/* "$folder"
  start_nodes 1 2 3
  for node in 1 2 3; do await "n$node is ready" is_ready "$node"; done
  note "ready"
  "$tpay" promote --no-recover --old-nodes-destroyed --url "$(url 1)" >>"$folder/restore.log"
  note "promoted"
  require_load
  # Nothing is accepted during the outage, so only the audit counts.
  report || jq -e '.partial_because == [] and .broken_promises == {}' "$folder/report.json" >/dev/null
  exit
}

drill_store_outage() {
  mkdir "$folder/archive"
  INIT_FLAGS="${INIT_FLAGS:-} --archive $folder/archive" found_cluster 3
  start_sale $((WARM_S + OUTAGE_S + HOLD_S)) $((WARM_S + OUTAGE_S)) 1 2 3
  at "$WARM_S"
  mv "$folder/archive" "$folder/away"
  note "the store is gone"
  for fifth in 1 2 3 4; do
    at $((WARM_S + fifth * OUTAGE_S / 5))
    show_memory open_checkouts
  done
  at $((WARM_S + OUTAGE_S))
  mv "$folder/away" "$folder/archive"
  note "it is back; refusals began in second $(awk -v from="$WARM_S" '$1 > from && $7 == "refused" && $8 != 0 { print $1 - from; exit }' "$folder/load.log")"
  # Nothing is accepted during the outage, so only the audit counts.
  report || jq -e .audit_clean "$folder/report.json" >/dev/null
  exit
}

drill_budget() {
  mkdir "$folder/archive"
  INIT_FLAGS="${INIT_FLAGS:-} --archive ${BUCKET:-$folder/archive} --trailing" found_cluster 3
  "$tpay" archive keep-local "$BUDGET" --spare "${SPARE:-$folder/spare}" --url "$(url 1)" >/dev/null
  old_orders place 0 4000 1000 4000 >/dev/null
  start_sale $((WARM_S + HOLD_S)) 0 1 2 3
  while (($(second) < duration_s)); do
    echo "$(second) $(du -sB 1000000 "$folder"/n[123] 2>/dev/null | cut -f 1 | paste -sd ' ') $(history_mb 1)"
    sleep 5
  done >"$folder/disks.txt"
  awk '{ for (node = 2; node <= 4; node++) if ($node > most) most = $node }
    END { print "no node passed " most " MB, while its history grew to " $5 " MB" }' "$folder/disks.txt"
  echo "n1 keeps$(for part in history segments outlines index; do printf ' %s %s MB,' "$part" "$(part_mb 1 $part)"; done)" \
    "and the nodes made $(gauge 'history_fetches_total{result="succeeded"}') fetches"
  report || true
  echo "evicted: $(old_orders read 0 2000 30 300)"
  echo "evicted: $(old_orders refund 2000 2000 400 2000)"
  time_rebuild
  [[ -n ${NO_VERIFY:-} ]] || "$tpay" verify --url "$(url 1)" 2>/dev/null | tail -n 1
  ! grep -h "has left this node's disk" "$folder"/n[0-9].log
  exit
}

time_rebuild() {
  local began_ms
  stop_nodes KILL 3
  rm -r "$folder/n3"
  began_ms=$(now_ms)
  start_node 3
  await "n3 listens" curl -so /dev/null "$(url 3)/readyz"
  echo "n3 listens after $(($(now_ms) - began_ms)) ms"
  await "n3 votes" votes_everywhere 3
  echo "n3 votes in every shard after $(($(now_ms) - began_ms)) ms, with $(part_mb 3 .) MB"
  await "n3 is ready" is_ready 3
  await "n3 has every shard" is_current_everywhere n3
  echo "n3 is rebuilt after $(($(now_ms) - began_ms)) ms, with $(part_mb 3 .) MB"
}

# By its own word, since the directory may still have its last run's. Each of 3 nodes has every shard.
votes_everywhere() {
  curl -s -m 5 -H "authorization: Bearer $TPAY_ADMIN_KEY" "$(url "$1")/metrics" |
    awk -v shards="$(cluster_json | jq '.shards | length')" \
      '/^tpay_replicas.state="(current|short)"/ { voting += $2 } END { exit voting < shards }'
}

# part_mb NODE FILE: of all its shards.
part_mb() { { du -cB 1000000 "$folder/n$1"/shards/*/"$2" 2>/dev/null || true; } | tail -n 1 | cut -f 1; }

old_orders() { taskset -c "$TOOL_CPUS" node "$scripts/old-orders.mjs" "$@" "$(urls 1 2 3)"; }

# The sale's audit would take as long again, so it is cut short, and `verify` checks the books.
drill_full_books() {
  local checkouts=0
  found_cluster 3
  old_orders place 0 2000 1000 2000 >/dev/null
  sell_unaudited "$HOLD_S"
  take_backup first
  RAMP_S=1 WARM_S=1 sell_unaudited $((HOLD_S / 4))
  # The funds that are still pending are released meanwhile.
  sleep "${SETTLE_S:-16}"
  echo "n1's shard workers have used $(thread_ticks 1 | awk '$1 == "shard" { print $2 / 100 }') s of CPU, and all its threads $(($(cpu_ticks 1) / 100)) s"
  echo "$checkouts accepted submits: $(history_mb 1) MB of history, and on the disk$(for part in history segments index; do
    printf ' %s %s MB' "$part" "$(part_mb 1 $part)"
  done)"
  if [[ -d $folder/first/shards/1/segments ]]; then take_backup second --since "$folder/first"; fi
  sync
  find "$folder"/n[123]/shards -type f -exec dd if={} iflag=nocache count=0 status=none \;
  echo "uncached: $(old_orders read 0 2000 100 200)"
  time_rebuild
  [[ -n ${NO_VERIFY:-} ]] || "$tpay" verify --url "$(url 1)" 2>/dev/null | tail -n 1
  exit
}

# sell_unaudited SECONDS: adds to $checkouts.
sell_unaudited() {
  start_sale "$1" 0 1 2 3
  at $(($1 + 1))
  kill -9 "${pids[load]}"
  wait "${pids[load]}" 2>/dev/null || true
  checkouts=$((checkouts + $(tr -d , <"$folder/load.log" | awk '$5 == "accepted" { sum += $6 } END { print sum }')))
}

# take_backup NAME OPTION...: it is given up after BACKUP_S.
take_backup() {
  local began_ms
  began_ms=$(now_ms)
  timeout "${BACKUP_S:-600}" taskset -c "$TOOL_CPUS" "$tpay" backup "$folder/$1" "${@:2}" --url "$(urls 1 2 3)" | sed 1d || true
  echo "the $1 backup has $(du -sB 1000000 "$folder/$1" | cut -f 1) MB after $(($(now_ms) - began_ms)) ms"
}

drill_trailing() {
  INIT_FLAGS="${INIT_FLAGS:-} --archive ${BUCKET:-$folder/archive} --trailing" found_cluster 3
  start_sale $((WARM_S + HOLD_S)) $((WARM_S + HOLD_S)) 1 2 3
  at "$WARM_S"
  local killed_ms cut
  killed_ms=$(now_ms)
  stop_nodes KILL 1 2 3
  cut=$("$tpay" restore "${BUCKET:-$folder/archive}" --into "$folder/restored" | grep -oP 'came after \K.*Z')
  note "a restore loses $((killed_ms - $(date -d "$cut" +%s%3N))) ms"
  start_nodes 1 2 3
  # Nothing is accepted during the outage, so only the audit counts.
  report || jq -e .audit_clean "$folder/report.json" >/dev/null
  exit
}

require_load() {
  (($(second) <= duration_s)) || { note "the sale had ended, so raise HOLD_S" && late=1; }
}

declare -F "drill_$drill" >/dev/null || { echo "$usage" >&2 && exit 2; }
"drill_$drill"
echo "$1 at $RATE a second, $CORES cores a node"
report && [[ -z ${late:-} ]]
