# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# A slow node must be found, and stay found while it has no leaders.
plant disk-not-timed slow-node:8 health/DiskProbe 'writes.add(lastMs);' '' 'Math.max(meanMs, sinceProgressMs)' meanMs
plant no-load-test slow-node:2 health/CpuCheck 'onProbation ? Math.max(waitMs, loadedMs) : waitMs' waitMs
plant farthest-peer-counts slow-node:7 health/NetworkProbe 'delaysMs).min()' 'delaysMs).max()'
# Trouble that no other leader would cure must impair none.
# A busy node is excused twice over, so this takes both rules away.
plant work-counts-as-wait no-slow-node:11 health/CpuProbe 'FAIR_STRETCH = 2' 'FAIR_STRETCH = 0' 'return busy.take();' 'return 0;'
plant idle-peers-not-tested no-slow-node:2 health/CpuCheck 'peer.cpuMs() > MARGIN_MS' false
plant lag-blames-network no-slow-node:11 health/NetworkProbe 'TURNS_AT_EACH_END = 3' 'TURNS_AT_EACH_END = 0'
plant distance-is-a-fault no-slow-node:4 health/NetworkProbe '? 0 : distanceMs' '? 0 : 0'
# Copies by a slow follower.
plant copies-in-a-loop slow-follower:1 replica/CopyBackoff 'WAIT_MS = 30_000' 'WAIT_MS = 0'
plant needed-copy-waits slow-follower:2 replica/CopyBackoff 'index > sourceIndex' true
