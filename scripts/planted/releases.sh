# shellcheck shell=bash
# Sourced by plant-bugs.sh.
# A release's event, which its checkout's shard records.
plant release-told-twice pending:1 checkout/ReleaseEvents 'recentBeside(released).add(released)' true
plant releases-forgotten-early pending:1 events/ReleaseCourier 'carried.getFirst().released' 'carried.getLast().released'
plant release-dropped-unheard pending:14 events/ReleaseCourier 'recorded.get(each)' true
plant untold-releases-skipped pending:1 pending/UntoldReleases 'isEmpty() ? position : start' position
