# declared-rate-is-exceeded

**Found by** a model's reading of the manual.

**How it showed.** In simulation, a gateway that was declared to take 10 requests a second got 899 in a minute. With 40 declared and five nodes in two parts, it got 2,190 in 30 s.

**Cause.** Reads of the feed didn't pass the budget. And each side of a partition had an owner of the budget, which gave its own nodes the whole rate.

**Fix.** Under a declared rate, a read of the feed takes a turn. It goes first, since proofs wait for the feed, but such reads are spaced to a fifth of the rate, so they can't starve payments.
An owner leaves the absent nodes their part whenever they hold a majority of some shard. Otherwise they lead nothing, and make no call, so one dead node of three costs no capacity.

**Cost.** At a declared rate under 25, the feed is read less often. While a shard's majority is dead, its nodes' part of the rate goes unused. For the first seconds of a partition, each node still spends its last share.
The few requests with which a starting node checks the gateway's identity and time take no turn.

**Test.** `DeclaredRateTest`.
