# shellcheck shell=bash
# Sourced by plant-bugs.sh.
# A release's event, which its checkout's shard records.
plant release-told-twice pending checkout/ReleaseEvents 'recentBeside(released).add(released)' true
plant releases-forgotten-early pending events/ReleaseCourier 'carried.getFirst().released' 'carried.getLast().released'
plant release-dropped-unheard pending events/ReleaseCourier 'recorded.get(each)' true
plant untold-releases-skipped pending pending/UntoldReleases 'isEmpty() ? position : start' position
