# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Packets and relays in a large cluster.
plant packets-not-paced packets-24:1 route/MessageBatcher 'waitMs > 0' false
plant dead-relay-kept dead-relay:1 route/RelayMonitor 'return nowMs - answeredPingMs >= SILENT_MS;' 'return false;'
plant slow-relay-kept slow-relay:1 route/RelayMonitor 'SLOW_MARGIN_MS = 30' 'SLOW_MARGIN_MS = 30_000'
plant no-detour cut-relay:1 route/Relay 'detour == null' true
plant hubs-called-straight hub-packets:1 route/Ways 'cells.isHub(shard)' false
plant no-detour-to-hubs cut-hub-relay:1 route/Relay 'detour == null' true
plant relay-poses-as-sender dead-relay:1 route/Relay 'owner.recipient.accept(sender, carried);' 'owner.recipient.accept(from, carried);'

# A busy reactor's ticks.
plant no-ticks packets-3:1 route/Tick 'gathering = gathers;' ''
plant clients-held-after-last-tick tick-faults:1 route/Tick 'serveHttp(gathers)' 'serveHttp(true)'
plant rounds-left-at-last-tick tick-faults:3 route/Tick 'runAll(rounds);' 'if (goesOn) runAll(rounds);'

# A node that is cut off from its peers.
plant cut-off-stays-ready cut-off:1 cluster/Readiness 'view.contacts().isCutOff()' false
plant cut-off-keeps-clients cut-off:1 route/Router '!view.contacts().isCutOff()' true
plant cut-off-holds-waits cut-off:1 payments/SagaCall 'contacts().isCutOff() -> show(saga)' 'contacts().isCutOff() -> awaitAgain(saga)'
plant cut-off-refuses-when-unsure cut-off:2 route/Router 'call.undecided > 0 ?' 'call.undecided > 0 && refusal != CUT_OFF ?'
plant own-stall-seems-a-cut cut-off:44 directory/CutOffWatch 'OWN_STALL_MS = 100' 'OWN_STALL_MS = 100_000'
plant dead-peer-seems-a-cut cut-off:14 directory/CutOffWatch 'GossipPeers.majorityOf(peers) - 1L' 'peers.size() - 1L'
