# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# A gateway that closes keys.
plant search-in-place-of-closing closing-broken-bounds:1 gateway/CallInDoubt 'gateway.closeKey(' 'gateway.searchAll('
plant replay-an-unclosed-key closing-broken-bounds:10 gateway/CallSafety 'closesKeys() && state instanceof Live' false
plant believe-any-closing HttpGatewayTest gateway/HttpGateway 'HttpAnswers.closes(body, key)' true
plant close-for-a-lost-cluster closing-lost-history:1 gateway/CallSafety 'closesKeys() && use.oursMayHaveRun()' 'closesKeys() && mayHaveRun()'
