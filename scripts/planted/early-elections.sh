# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The fence after an early election.
plant inherited-calls-at-once elections replica/ProposalBatcher ' && earlierLeaseLeftMs() == 0' ''
plant every-checkout-is-own elections gateway/CallDispatcher 'ownCheckouts.contains(call.ref().owner())' true
plant vote-hides-lease close-calls raft/Voting 'leases.onEarlyVote(vote.leaseLeftMs());' ''
plant lease-never-counted close-calls raft/Voting 'leases.onVoting();' ''
plant hand-over-within-lease elections replica/Voter 'group.earlierLeaseLeftMs() > 0' false
plant early-below-the-level upgrade replica/Voter 'featureLevel().atLeast(FeatureLevel.V0_5)' 'featureLevel().atLeast(FeatureLevel.V0_2)'
