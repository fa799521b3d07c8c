# Taking over open calls

**Problem.** A new leader asked the gateway about every open call before it sent anything. After a crash at 7,000 checkouts a second, that was 15,000 look-ups, each at the gateway's full latency. Planned hand-overs paid too,
because an inherited authorization made each of its captures look up first. That was the tail of every rejoin and rolling restart.

**A young key needs no look-up.** A leader may already repeat a key for 10 s after its first use. A successor may do the same if it can bound that age.

| The bound | Verdict |
| --- | --- |
| The call's date, by the time of day | A prototype did this, and saved 98% of the look-ups. But a clock that is set back makes an old key young |
| When the follower received the entry | Our first guess, and wrong. A packet or a frozen follower can be late by any time, so it bounds the age from the wrong side |
| Ages that the leader sends with each round | The same fault |
| **A read that the replica sent itself** | Chosen. It asks for the latest date on any call. A call with a later date opened after the asking, so the date is only a label, and the age comes from the replica's steady clock |

A replica asks at most once a second and once in 32 entries, so an idle shard pays nothing. A capture counts as old as its order, since it may have left early. Refunds and payouts are still looked up,
because a copy would restart a proof that a briefing is about to pass on.

**A planned hand-over needs no request at all.** The old node lives, and already passed its late answers on, but its successor didn't know which to expect. The briefing now marks each first copy that is under way, or unsent. The successor waits 2 to 3 s for the former,
knows that no capture was built on them, and starts no watch for a second hold. A node that is stopping waits for those answers.

**At a gateway that closes keys,** a young key is still closed after a crash, and a capture that was never sent still costs a closing and a commit. A replay would rest on the key's lifetime, which [closing](closed-keys.md) promises not to.
Only the dead leader knew which were unsent, and logging that would cost every checkout a commit. Hand-overs are spared it.

**Evidence.** `InheritedCallsTest` counts the successor's requests: no look-up after a crash, and no second copy once the calls are old. `broken-bounds` missed both planted bugs about ages in 64 seeds, so `aged-calls` lets keys
expire under a busy or a frozen shard. It finds them at seeds 1 and 2. [Early elections](early-elections.md#on-real-processes) has the timings.
