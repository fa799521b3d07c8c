# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant profile-not-shared ProfileInForceTest gateway/ProfileInForce 'own == null ? clusters : own.and(clusters)' 'own'
plant account-not-named swapped-account:1 gateway/GatewayLinks 'request.target().equals(StatedProfile.PATH) ? null : account' null
plant calls-before-profile swapped-account:1 gateway/GatewayWatch 'accounts.get(place).isOpen()' true
