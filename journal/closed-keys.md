# Closing a key

**Problem.** After a lost answer, a node must know that a key has made nothing, and never will. It inferred that from a wait and an empty search, which is sound only while the gateway keeps its bounds. [Two broken bounds](bugs/two-broken-bounds-pay-twice.md)
paid twice, and [the wait](bugs/stored-500-after-slow-start-is-late.md) could miss the minute. Both files prove that the plain protocol has no cure. The missing fact is the adapter's, so the adapter should state it.

**The call.** `POST /v1/keys/close` bars a key for good, and lists the operations that have its reference. [The manual](../docs/guides/adapters.md#closing-a-key) has its rules. A node at such a gateway sends each key until one copy may have run, and then closes it.

| Choice | Why |
| --- | --- |
| It lists by reference, and not by key | A restored cluster may close the first key of a payment that the lost one paid under the second. An answer about that key alone would be true, and would pay twice |
| The answer repeats the key | An empty list names no call, so another call's answer would pass for proof. The planted bug `believe-any-closing` shows that |
| A closed key answers with the stored 500 | A node of 0.4, or one with another profile, already knows what that means. So the call needs no feature level |
| Even the first replay is replaced | A replay within 10 s rests on the key's lifetime. With only the long proofs replaced, `replay-an-unclosed-key` pays twice at a gateway that drops keys |
| All five kinds of call use it | A second void is harmless, but one rule is simpler. It also means that no second hold is ever made |
| The profile declares it, or [one trial finds it for good](bugs/default-profile-promises-bounds.md) | Falling back on each 404 would let a stray one weaken the proof unseen |
| 422 means that the adapter can't tell | Some providers complete a failed request later. The payment then waits, as at a gateway with no bounds |

**What the simulation found.** Both faults were in restores, at the first run.

- *Closing for a lost cluster's sake never ended.* A restored cluster takes every new key of a payment for one that the lost cluster may have used. So it closed key 1, got key 2, closed that, and was past key 60 after two minutes. Now only this cluster's own copies lead to a closing.
  The lost cluster's are outwaited by the resume, as before.
- *A closing is a write,* and a restored cluster sends none before its resume. Calls that a search would have settled stayed open, and reconciliation never came to rest. Now a closing that fails is followed by a look-up, which may find the operation but proves nothing. That also helps while only this call is down.

**An adapter with no profile.** If it lacks the call, nodes still assume the standard bounds, since adapters that were written for 0.4.0 must go on finishing their payments.

| Considered | Verdict |
| --- | --- |
| Refuse to start | It stops a working cluster at its upgrade |
| Assume `promises_bounds: false` | Every stored 500 would then need an operator, at a gateway that keeps its word |
| Say so | Built. Each node warns at its start, and `check-gateway` reports `profile` as `limited`, which fails `--strict` |

**Sharing it.** Nodes of 0.4 refuse a stored profile with a fifth field. So optional fields are kept in a setting of their own, where one node that lacks a feature takes it from all.

**Evidence.** `closing-broken-bounds` runs all eight breaches, and requires that money moves once in each, where the plain suite allows a break for three. In `ClosedKeysTest` a payout that meets a stored 500 is paid within 6 s, where the plain proof takes 34 s.
With three real nodes that all crashed and took 31 s to serve again, a payout and a refund that had met a stored 500 were final 31.5 and 31.9 s after the restart. Without the call they took 65.5 and 65.8 s. That was one run of each, on a busy machine.

| Planted bug | First seed that finds it |
| --- | --- |
| `close-for-a-lost-cluster` | 1 |
| `search-in-place-of-closing` | 2 |
| `replay-an-unclosed-key` | 8 |
| `believe-any-closing` | 52 |

**Cost.** A request that was lost costs a closing and a commit before the next copy, where a replay cost neither. That includes each call that a new leader takes over unsent. While only the writes of a gateway fail, each open call takes a new key every few seconds. A payment with no fault makes the same requests as before.
