# shellcheck shell=bash
# Sourced by plant-bugs.sh.
# The step from an older release.
plant serves-before-outbox inherited-outbox:1 legacy/InheritedOutbox 'outbox.size() == 0' true
plant level-rises-early upgrade-0.6:109 directory/Supervisor 'all : all.atFloor()' 'all : all'
plant told-below-its-level parts:1 pending/DueSales 'marks > 0 && upTo' 'upTo'
