# archive-tail-loss-is-unseen

**Found by** reading the code. **Fixed, as far as anything can know.**

**How it showed.** With the newest log objects gone, a restore reported success without those confirmed writes.

**Cause.** Nothing but the log said how far the log went.

| Form | Fix | Cost |
| --- | --- | --- |
| The newest objects are lost | Each node overwrites a head under another prefix, and confirms nothing until a stored head tells of it (`Head`). A restore that falls short of one is refused | There are up to twice as many writes. In 0.6 each wait was two in a row, and [now they go side by side](../archive-gate.md#one-write-for-each-wait) |
| The head is lost with them | A node stores a head before its first log object, and each object says so. A restore refuses a log without its head | Each start of a node leaves a small object, until the epoch ends |
| The store goes back while the cluster runs | Each node lists its newest log objects, and its leaders store their shards anew if one is gone (`LogWatch`) | A listing every 2 s |
| The store is put back from a copy or a snapshot | An idle node renews its head every second. Every `promote` names the newest one's time, and asks whether the cluster ended then. It still compares the feeds, and refuses a wrong answer that they expose | One more command in each take-over |

**Wrong guesses.** The head was first written four times a second, beside the log, and waiting for it was rejected for its latency. That left the last 250 ms unguarded.
It also overlooked that a head is itself among the newest objects: with the heads gone too, any loss passed.
The age was at first read only from the heads, so an archive of 0.5, which has none, passed at any age. It now goes by its log.
And we held that an operator knows nothing that would help. They usually know when the cluster was lost.

0.6 asked only if it suspected a copy: by the address, by the store's date for the first object (`StampKeeper`, a call every 5 s), or after ten minutes of silence. A younger snapshot passed all three, while
a `chown` or a trailing slash failed one. Asking always deleted the three. `--no-recover` used to skip the feeds, which would now have skipped them in every scripted take-over, so that takes `--without-feeds`.

**What is left** is an operator who confirms a wrong time. All nodes are lost, and the store is put back exactly as it was at a recent moment, heads and dates included. `promote` still finds the loss if the feeds show a payment from the missing time.

Take two runs. In one, the nodes are lost at time T. In the other they confirm a payout hold after T, are then lost, and the store goes back to T. The store and the gateway are the same in both, and the hold is gone from everywhere.
Waiting brings no new fact. Only the operator knows when the nodes were lost.

**Test.** In `TroubledStoreTest`, `theLossOfTheNewestObjectsIsNoticed`, `soIsThatOfTheVeryLastThatWasConfirmed` and `aStoreThatGoesBackUnderAnIdleClusterIsMadeWholeAgain`. `CopiedArchiveTest` has the copies and the old snapshot, and `ReleasedClusterTest` that of 0.5.
`TroubledStoreTest.aStoreThatWentBackDoesNotPassForComplete` has a recent one.
