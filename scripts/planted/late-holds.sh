# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# The searches for a spare hold that follow its first watch.
plant one-later-search late-holds:1 checkout/LaterSearches 'ageMs >= lastAgeMs' 'last != null'
plant child-forgets-searches late-holds:1 checkout/LaterSearches 'save(key, Search.read(value));' \
  'history.append(kind, key, Search.read(value));'
plant image-lacks-searches late-holds:3 checkout/LaterSearches 'index.load(section);' 'new DeadlineIndex(history).load(section);'
