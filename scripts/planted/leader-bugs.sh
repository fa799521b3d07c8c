# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# A leader's own work throws.
plant leader-timers-unguarded leader-bugs replica/Replica 'reactor.forLeaders()' reactor
plant gateway-answers-unguarded leader-bugs node/Guarded 'endpoint.send(request, timeoutMs, bulkhead.around(then))' 'endpoint.send(request, timeoutMs, then)'
plant shard-answers-unguarded leader-bugs route/Router 'bulkhead.around(reply)' reply
plant failed-leader-briefs leader-bugs replica/ProposalBatcher 'failed || requestFailed ? NO_ENTRY : lastEntry' lastEntry
plant stray-failure-ignored leader-bugs host/Bulkhead 'onStrayFailure.run();' ''
