# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Decisions, the time of day and node health.
plant key-without-lease decisions:2 api/Exchange 'reactor.view().settings().isValid(startedMs)' true
plant revoked-too-soon decisions:4 api/Exchange SettingsLease.EXPIRED_EVERYWHERE_MS 0
plant no-gossip-walk decisions-through-spare:1 directory/Membership 'ping(peers.walk(++stepsWalked));' ''
plant keys-need-directory decisions:5 directory/LeaseRenewal 'if (!isRecent(askedMs)) {' 'if (true) {'
plant own-clock-believed node-health:1 health/ClusterClock 'agree(own, agreed) ? own : agreed' own
plant silent-clocks-ignored wrong-clocks:4 health/ClusterClock 'median(clocks)) <= members' 'median(clocks)) <= clocks.size()'
plant short-jump-followed wrong-clocks:2 health/ClusterClock '.sinceMs >= LASTING_MS' '.sinceMs >= 0'
plant long-jump-followed wrong-clocks:1 health/ClusterClock '(!isLarge(toOffsetMs) || witnesses.confirm(toOffsetMs))' true
plant cold-start-believes-clocks wrong-clocks:5 health/ClusterClock 'take.accept(witnesses.atStart(agreed))' 'take.accept(agreed)'
plant minority-guesses-soon ClusterClockTest health/ClusterClock 'waitedMs >= patienceMs(poll)' 'waitedMs >= 1500'
plant minority-needs-no-witness wrong-clocks:11 health/ClusterClock 'this::guessIfWitnessed' 'this::guess'
plant only-sample-polled wrong-clocks:49 directory/ClockPoller '!clock.isInDoubt()' true
plant laggards-ignored divided-decisions:1 api/Exchange '!laggards.isEmpty()' false
plant old-samples-ignored divided-decisions:1 directory/SettingsReach 'laggards.retainAll(names);' 'laggards.clear();'
plant removed-node-rejoins removed-nodes:1 directory/Supervisor '!heartbeat.mayJoin()' false
plant removed-folder-rejoins removed-nodes:1 directory/Tenure 'disk.read(FILE) != null' false
plant impaired-node-leads node-health:3 directory/Roster 'last.heartbeat.health().impaired()' false
plant shared-trouble-impairs node-health:6 health/OutlierDetector 'nowMs - agreedMs >= CONFIRM_MS' true
plant directory-not-sought new-addresses:1 directory/DirectoryLocator 'found.isEmpty()' true

# An answer that comes when the history is closed or damaged.
plant late-look-unguarded late-look:7 gateway/WaitingShoppers 'dispatcher.leader().ifLeading(() -> then.accept(dispatcher.mayCall() ? answer : null))' 'then.accept(answer)'
