# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant past-forgotten carts-restore checkout/Context 'isRestored() && level' 'false && level'
