# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant ignore-declared-rate declared-rate:1 admission/Ratekeeper '.atMost(declared.whole())' ''
plant each-takes-whole-rate declared-rate:1 admission/GatewayBudget 'lease.shareOf(counted)' 'lease.whole().perS()'
plant shares-ignore-demand declared-rate:1 admission/GatewayBudget 'lease.shareOf(counted)' 'lease.whole().perS() / lease.nodes()'
plant no-second-owner lost-owner:3 admission/GatewayBudget 'nowMs - OWNERLESS_MS > heardMs' 'heardMs == Long.MIN_VALUE'
plant admit-beyond-the-queue brownout:1 admission/GatewayBudget '!strained && (' '('
plant runs-outweigh-checkouts GatewayBudgetTest admission/Priority 'RUN(0.02)' 'RUN(20)'

plant deaf-after-timeout slow-answers:3 gateway/FirstCopies 'LISTEN_ON_MS = 10_000' 'LISTEN_ON_MS = 0'
plant timeout-ignores-tail slow-answers:3 gateway/CallTimeouts 'BEYOND_TAIL = 1.5' 'BEYOND_TAIL = 0'
