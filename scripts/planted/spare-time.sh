# shellcheck shell=bash
# Followers that apply in their reactor's spare time.
plant step-drops-the-rest tick-faults replica/LazyApplier '!isSound || waiting.isEmpty()' true
