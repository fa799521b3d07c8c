# shellcheck shell=bash
# Sourced by plant-bugs.sh.
# A release's event, which its checkout's shard records.
plant release-told-twice pending checkout/ReleaseEvents 'history.find(key) == null' true
plant release-dropped-unheard pending events/ReleaseCourier 'if (recorded.get(each))' 'if (true)'
plant untold-releases-skipped pending pending/UntoldReleases 'isEmpty() ? position : start' position
