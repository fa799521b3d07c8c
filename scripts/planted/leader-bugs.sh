# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# A leader's own work throws.
plant leader-timers-unguarded leader-bugs:1 replica/Replica 'reactor.forLeaders()' reactor
plant gateway-answers-unguarded leader-bugs:1 gateway/HttpGateway 'this.guard = guard;' 'this.guard = Runnable::run;'
plant shard-answers-unguarded leader-bugs:2 route/Router 'bulkhead.around(reply)' reply
plant failed-leader-briefs leader-bugs:1 replica/ProposalBatcher 'failed || requestFailed ? NO_ENTRY : lastEntry' lastEntry
plant stray-failure-ignored leader-bugs:1 host/Bulkhead 'onStrayFailure.run();' ''
