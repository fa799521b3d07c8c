# Each shard keeps its own audit log

**Decision.** A rule that takes a request calls `Effects.accepted` with an `Act`, and `ShardState` appends that to the shard's history in
the same command. Repeats return earlier, so they add nothing. `GET /v1/audit` merges the shards by time.

- A command with no place for who asked gets a `Signature` in front. Adding fields to a dozen commands would have changed each one's stored form.
- The directory has no history. A change of settings commits its act as one more setting, which the home ledger shard files and then removes.
- New checkouts aren't acts, and captures are only with `Tpay-Actor`. Otherwise every order would pay for a record.
- Filters by key and actor read the acts of the period, 1,000 to a shard and page. An index for each would triple an act's keys.

**Not chosen.** Deriving the feed from the events and the journal would read every order to find a few refunds. One central log would
need a second commit, which a crash could lose.
