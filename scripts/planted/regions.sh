# shellcheck shell=bash
# The loss of a region.
plant silent-zone-is-rebuilt regions:1 directory/Roster 'awaitedZones.contains(zone)' false
plant zone-returns-with-its-first-node regions:1 directory/ZoneOutages '> Roster.DEAD_MS' '> 0'
plant no-second-leader-zone regions:1 placement/LeaderZones '.lines()' '.lines().limit(1)'
plant silent-zone-keeps-the-lead regions:1 plan/Planner 'health.of(node.name()).isAlive() ? leaderZones' 'true ? leaderZones'
