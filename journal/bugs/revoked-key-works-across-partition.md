# revoked-key-works-across-partition

**Found by** a model's reading of this project's manual and journal.

**How it showed.** Five nodes split into two and three, with the directory on the two. `keys revoke` exited 0, and the three went on making payouts for the key.

**Cause.** A node renews its [lease on the keys](../settings-lease.md) from most of its sample of peers, so that no payment waits for the directory. The revocation only waited for one lease to run out.

**Fix.** `SettingsReach` pings every member first, and works out whether those that lack the change have enough of their samples among them to renew. If so, the answer is 504 with their names. A silent node's sample is that of the members it last knew, so when the members change, the directory notes the silent ones that were enough for each other until then. A node that isn't listed renews only from the directory. Rotating the webhook secret makes the same check.

**Cost.** One ping to each member for each revocation. While about half of the nodes are down, a revocation is saved but gets 504, since dead nodes can't be told from ones that are cut off.

**Test.** The suite `divided-decisions`, with the planted bugs `laggards-ignored` and `old-samples-ignored`, and `RetiredCallbackSecretTest`.

[A later fix](revoked-key-works-on-the-larger-side.md) stops the key on the larger side too.
