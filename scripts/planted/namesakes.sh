# shellcheck shell=bash
# Sourced by plant-bugs.sh.

for suite in faults namesakes five-namesakes; do
  plant "no-claims-in-$suite" "$suite" replica/Claim 'log.knowsClaims() ||' 'false &&'
done
