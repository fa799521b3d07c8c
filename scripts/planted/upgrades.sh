# shellcheck shell=bash
# Sourced by plant-bugs.sh.
# The step from an older release.
plant serves-before-outbox inherited-outbox legacy/InheritedOutbox 'outbox.size() == 0' true
