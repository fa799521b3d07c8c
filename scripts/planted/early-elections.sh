# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The fence after an early election.
plant inherited-calls-at-once elections:17 replica/ProposalBatcher ' && earlierLeaseLeftMs() == 0' ''
plant every-checkout-is-own elections:17 gateway/CallDispatcher 'ownCheckouts.contains(call.ref().owner())' true
plant vote-hides-lease close-calls:4 raft/Voting 'leases.onEarlyVote(vote.leaseLeftMs());' ''
plant lease-never-counted close-calls:4 raft/Voting 'leases.onVoting();' ''

# Noticing a failure soon, and without a storm.
plant closing-ignored failover:12 raft/Consensus 'watch.onConnectionClosed();' ''
plant silence-never-short failover:1 raft/LeaderWatch 'LEAST_SILENCE_MS = 275' 'LEAST_SILENCE_MS = 700'
plant gaps-forgotten false-alarms:3 raft/LeaderWatch 'if (expectsMore) {' 'if (false) {'
plant every-closing-believed false-alarms:6 raft/LeaderWatch 'loop.nowMs() - closedMs >= CLOSINGS_APART_MS' true
plant slow-followers-depose false-alarms:22 raft/Consensus 'patience.onFollowersSlow();' ''

# Taking over open calls.
plant every-call-is-young aged-calls:3 gateway/CallSafety 'unusedMs + Math.min(bounds.replayWindowMs(), MAX_REPLAY_WINDOW_MS)' 'Long.MAX_VALUE'
plant dates-not-compared aged-calls:1 gateway/KeyAges 'dateMs > bound.latestDateMs' true
plant unbriefed-captures-unused early-captures:10 gateway/InFlightCall ' && !doubt().wasUnanswered()' ' && false'
