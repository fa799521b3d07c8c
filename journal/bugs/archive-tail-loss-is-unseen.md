# archive-tail-loss-is-unseen

**Found by** reading the code. **Three forms are fixed. One is open, and has no fix.**

**How it showed.** With the newest log objects gone, a restore reported success without those confirmed writes.

**Cause.** Nothing but the log said how far the log went.

| Form | Fix | Cost |
| --- | --- | --- |
| The log's last objects are lost | Each node writes a head under another prefix, and a restore that falls short of one is refused | Up to four writes a second |
| The store goes back while the cluster runs | Each node lists its newest log objects, and its leaders store their shards anew if one is gone (`LogWatch`) | A listing every 2 s |
| The store is put back from a copy of its files or objects | The cluster notes how the store dates its first object. A copy dates it anew, so `promote` refuses to guess (`StampKeeper`) | A call every 5 s. A `chown` of the folder looks like a copy too |

**What is left.** All nodes are lost, and the store goes back by a snapshot, or loses only the objects of the last 250 ms, which no head names yet. `promote` still finds the loss if the feeds show a payment from that time.

**Why nothing can end that.** Take two runs. In one, the nodes are lost at time T. In the other they confirm a payout hold after T, are then lost, and the store goes back to T. The store, the gateway and the operator's knowledge are the same in both,
so a take-over acts alike in both. Waiting brings no new fact. Refusing in both means that no synchronous archive is ever restored as complete, which is the one thing that it is for. A question to the operator gets the same answer in both.
Confirming only after the head is stored would double the latency, and end only the 250 ms.

**Test.** `TroubledStoreTest.theLossOfTheNewestObjectsIsNoticed` and `aStoreThatGoesBackUnderAnIdleClusterIsMadeWholeAgain`, and `CopiedArchiveTest.norIsOneAtTheSameAddress`. `TroubledStoreTest.aStoreThatWentBackDoesNotPassForComplete` is expected to fail.
