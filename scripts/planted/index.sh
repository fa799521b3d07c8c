# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Keys that share a hash.
plant hash-taken-for-key colliding-ids:1 store/History 'item.key().equals(key)' 'item.key().length() == key.length()'
plant collision-ends-look-up colliding-ids:1 store/IndexRun 'entries[at] > hash' 'entries[at] >= hash'
plant collision-replaces-key colliding-ids:1 store/RecentKeys 'recordAt(at, key, hash, records) == null' 'slots[at] != hash'
plant index-forgets-before-it-has colliding-ids:22 store/History 'earlier = keys;' ''
plant cold-id-waits-for-ever cold-ids:7 store/PageWaits '>= PATIENCE_MS' '>= Long.MAX_VALUE'

# A peer's index is cut at this replica's checkpoint.
plant index-keeps-only-newest cache-stories:21 store/RecentKeys 'superseded.addElements(superseded.size(), slots, at, 2);' ''
