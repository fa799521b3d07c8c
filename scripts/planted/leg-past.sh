# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant past-forgotten carts-restore:1 checkout/Context 'isRestored() && level' 'false && level'
