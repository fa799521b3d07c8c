# shellcheck shell=bash
# What else waits for the lease of a leader that was deposed early.
plant hand-over-within-lease five-close-calls:2 replica/Voter 'group.earlierLeaseLeftMs() > 0' false
plant split-within-lease split-in-a-lease:1 split/SplitDuty 'stint.earlierLeaseLeftMs() > 0' false
plant proof-from-election proof-after-lease:1 gateway/CallInDoubt 'dispatcher.leader().earlierLeaseLeftMs()' 0

# A node with no replica of the shard is slow to find its new leader.
plant router-always-patient failover:19 route/Circuit 'LEAST_PATIENCE_MS = 275' 'LEAST_PATIENCE_MS = 800'
