# Each shard keeps its own audit log

**Decision.** A rule that takes a request calls `Effects.accepted` with an `Act`, and `ShardState` appends that to the shard's history in
the same command. Repeats return earlier, so they add nothing. `GET /v1/audit` merges the shards by time.

- A command with no place for who asked gets a `Signature` in front. Adding fields to a dozen commands would have changed each one's stored form.
- The directory has no history. A change of settings commits its act as one more setting, which the home ledger shard files and then removes.
- New checkouts aren't acts. A capture or a release is one unless the order's own key asks with no actor. Otherwise every leg would pay for a record and an index entry, to repeat a name that the order has.
  At first they were listed only with an actor, so a capture by another key named nobody.
- Settling a stuck call changes only a leader's memory at first. Its act is a second commit on the same shard, which the answer waits for.
- A backup commits nothing, and must work when disks are full. So its act is waited for only briefly.
- Filters by key and actor read the acts of the period, 1,000 to a shard and page. An index for each would triple an act's keys.

**Not chosen.** Deriving the feed from the events and the journal would read every order to find a few refunds. One central log would
need a second commit, which a crash could lose.
