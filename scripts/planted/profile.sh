# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant profile-not-shared declared-profile gateway/ProfileInForce 'own == null ? clusters : own.and(clusters)' 'own == null ? inForce : own'
