# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Decisions, the time of day and node health.
plant key-without-lease decisions api/Exchange 'reactor.view().settings().isValid(startedMs)' true
plant revoked-too-soon decisions api/Exchange SettingsLease.EXPIRED_EVERYWHERE_MS 0
plant no-gossip-walk decisions directory/Membership 'ping(peers.walk(++stepsWalked));' ''
plant keys-need-directory decisions directory/LeaseRenewal 'if (askedMs.isEmpty() ||' 'if (true ||'
plant own-clock-believed node-health health/ClusterClock 'offsetMs = agreed;' 'offsetMs = own;'
plant impaired-node-leads node-health directory/Roster 'last.heartbeat.health().impaired()' false
plant shared-trouble-impairs node-health health/OutlierDetector 'nowMs - agreedMs >= CONFIRM_MS' true
plant directory-not-sought new-addresses directory/DirectoryLocator 'found.isEmpty()' true
