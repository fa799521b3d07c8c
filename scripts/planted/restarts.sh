# shellcheck shell=bash
# A replica replays its log in slices.
plant replay-cut-short faults replica/Replay 'batches.isEmpty() ? machine : null' machine
