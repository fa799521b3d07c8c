# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Decisions, the time of day and node health.
plant key-without-lease decisions api/Exchange 'reactor.view().settings().isValid(startedMs)' true
plant revoked-too-soon decisions api/Exchange SettingsLease.EXPIRED_EVERYWHERE_MS 0
plant no-gossip-walk decisions-through-spare directory/Membership 'ping(peers.walk(++stepsWalked));' ''
plant keys-need-directory decisions directory/LeaseRenewal 'if (!isRecent(askedMs)) {' 'if (true) {'
plant own-clock-believed node-health health/ClusterClock 'agree(own, agreed) ? own : agreed' own
plant silent-clocks-ignored wrong-clocks health/ClusterClock 'median(clocks)) <= members' 'median(clocks)) <= clocks.size()'
plant short-jump-followed wrong-clocks health/ClusterClock '.sinceMs >= LASTING_MS' '.sinceMs >= 0'
plant long-jump-followed wrong-clocks health/ClusterClock '(!isLarge(toOffsetMs) || witnesses.confirm(toOffsetMs))' true
plant cold-start-believes-clocks wrong-clocks health/ClusterClock 'take.accept(witnesses.atStart(agreed))' 'take.accept(agreed)'
plant minority-guesses-soon wrong-clocks health/ClusterClock 'waitedMs >= patienceMs(poll)' 'waitedMs >= 1500'
plant minority-needs-no-witness wrong-clocks health/ClusterClock 'this::guessIfWitnessed' 'this::guess'
plant only-sample-polled wrong-clocks directory/ClockPoller '!clock.isInDoubt()' true
plant laggards-ignored divided-decisions api/Exchange '!laggards.isEmpty()' false
plant old-samples-ignored divided-decisions directory/SettingsReach 'laggards.retainAll(names);' 'laggards.clear();'
plant removed-node-rejoins removed-nodes directory/Supervisor '!heartbeat.mayJoin()' false
plant removed-folder-rejoins removed-nodes directory/Tenure 'disk.read(FILE) != null' false
plant impaired-node-leads node-health directory/Roster 'last.heartbeat.health().impaired()' false
plant shared-trouble-impairs node-health health/OutlierDetector 'nowMs - agreedMs >= CONFIRM_MS' true
plant directory-not-sought new-addresses directory/DirectoryLocator 'found.isEmpty()' true

# An answer that comes when the history is closed or damaged.
plant late-look-unguarded late-look gateway/WaitingShoppers 'dispatcher.leader().ifLeading(() -> then.accept(dispatcher.mayCall() ? answer : null))' 'then.accept(answer)'
