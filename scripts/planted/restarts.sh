# shellcheck shell=bash
# A replica replays its log in slices.
plant replay-cut-short faults:3 replica/Replay 'batches.isEmpty() ? machine : null' machine

# Replicas that start together elect at once, and must still count the lease that they may have renewed.
plant start-forgets-lease close-calls:7 raft/LeaderWatch 'void expectNoLeader() {' 'void expectNoLeader() { heardMs -= HEARTBEAT_TIMEOUT_MS;'
