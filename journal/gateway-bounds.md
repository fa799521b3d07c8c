# A gateway that breaks its word

**Problem.** 0.2.2 never paid twice while the gateway kept its three bounds, and had 250 ms of slack beyond them. A search
that lagged 3 s in place of 2, keys dropped after 60 s, a request that ran 65 s late, or a proxy's own 500 page each moved
money twice. Nothing compared an answer with its call, so a proxy that mixed up two got a seller paid twice too. Those are
just the faults that come together with an outage. [Unknown outcomes](unknown-outcomes.md) has the rules that came before.

**Why not wait longer everywhere.** Seconds from the end of the fault, with a 5 s timeout, two pauses of 4 s, and a wait W
before an empty search counts. This is arithmetic, not measurement.

| Case | W = 30 | W = 2 |
| --- | --- | --- |
| A stored 500 | 43 | 15 |
| The same, and a held-up copy is outwaited first | 73 | 45 |
| Rejected for 10 s, then the same | 83 | 55 |

So the minute can't pay for both waits in turn. Each kind of operation gets the net that suits it:

| Kind | What makes a second key safe |
| --- | --- |
| Capture | Its authorization lists it with no lag, so the search isn't used |
| Authorization | Only the committed hold is captured. The search goes on for 15 minutes, and a spare hold is voided |
| Void | A second one does nothing |
| Payout, refund, reversal | Only the search. The two waits run side by side, for 34 s. A rejection after an unanswered copy proves nothing, so the call stays open |

A full reversal can't move money twice, and could have kept the short wait. But a chargeback can make one partial, and a call
doesn't say which it is. One rule costs a compensation 32 s more after a stored 500, and stays within the minute.

**A reversal that succeeded unseen** makes every later attempt a decline, for ever. The first plan was to remember given-up
keys. That misses a key that was dropped and ran again as a decline, and needs state. Now each decline searches for one earlier
attempt, in rounds that double, which needs none and reaches every attempt again and again.

**Signs that the search is behind.** We considered distrusting it for some minutes after it is caught lagging. But it is
caught only when a 500 hides an operation, which is rare, and the distrust would outlast the fault and break the minute. A
leader now keeps one recent success a second. Before an empty search counts as proof, the search must show the newest of these
that is over 2 s old. That costs one read for each key that is given up, sees a lag of any length, and ends when the lag does.
It is a sign and no proof: a leader that has had no success yet has no canary, and an index may lag unevenly.

**Replays.** A key is replayed only within 10 s of its first use or of an empty look-up, whatever its promised life, and an
inherited call always looks first. With 5 s timeouts the second copy still goes straight out, so only a call that fails twice
pays for a look-up. This also took the time of day out of the decision to replay.

**Matching.** A call keeps a 64-bit fingerprint of the type, reference, amount, currency and parent that it expects, since
keeping the call itself until the answer is what the collector was spared before. A callback carries its fingerprint to the
leader, which alone knows the call. Two answers name no call and so can't be matched: an empty search and a 500. So the short
wait needs the 500 twice, which a stored one gives, and the long wait has many searches and outwaits the copy anyway.

**The operator's word** isn't written straight to the log. A failure could cross a copy that the leader is sending at that
moment. It only waives the proof: the leader stops, outwaits its last copy, and still believes an operation that shows up. A
success is read by its id and matched, so a mistyped id books nothing.

**Evidence.** The suite `broken-bounds` draws one of eight breaches, under all node faults. Each planted bug takes one rule away:

| Planted bug | First seed that finds it |
| --- | --- |
| `trust-search-lag` | 1 |
| `believe-any-answer` | 6 |
| `search-for-capture`, `keep-spare-hold` | 7 |
| `trust-any-500` | 13 |
| `forget-first-reversal` | 28 |
| `trust-key-ttl` | None in 100, since a call rarely fails for 20 s on end. With a 25 s blackout added to the suite, 116 |
| `no-canary`, `fail-while-unanswered` | 1 of `stuck-calls` |

Without them, and before the blackout was added, seeds 1 to 120 passed. Beyond the margins they had 52 operations that no
payment accounted for, and each was a break.

**A hold that a dropped key doubles.** The full watch would take five searches for every authorization that ever timed out. So one that
was sent again after an unanswered copy, or inherited, gets a single search, and a shard keeps at most 1,000 such watches. At 65 s that search
came too soon for 2 seeds of 60, whose requests ran 90 s late behind a search that lagged 45 s. At 3 minutes, 100 seeds left no spare hold.

**A proof that survives a hand-over.** After all nodes restarted under `faults.json`, the gateway's record showed a reversal's stored 500 met
at 142 s and again at 149 s, when shards go back to their preferred leaders, and its new key at 187 s. Holding the hand-back off would leave two nodes with all the
leaders for as long as any 500s come. Committing "nothing more is sent" would change every step's format. So a leader that steps down
sends a `Briefing`, which counts only if nobody led in between. It also says which calls this cluster never sent, which a restored one needs to tell
another's operation from its own. A pause now ends when the proof is due, which saves up to 4 s. After a crash the proof still starts again, but so does the minute.

The one run of `faults.json` at 500 since then **failed**: 1,715 of 76,718 payments were late, and every other promise held. The machine had a load of about 90 on
32 cores, the checker's gateway lagged 2.4 s at p99, and some calls were first made again 60 s after the restart. [The causes were found later](proofs-after-a-crash.md),
and since then a proof survives a crash and a whole reversal has the short wait.

**What is left.** Since then the feed is [a second witness](bugs/new-leader-trusts-lagging-search.md), and [every doubled hold is watched](bugs/second-holds-stay-on-cards.md).
[Two broken bounds at once](bugs/two-broken-bounds-pay-twice.md) can still move money twice, which the feed turns into a break. An adapter that [closes keys](closed-keys.md) needs none of these rules.
