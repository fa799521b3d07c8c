# pause-answers-before-it-holds

**Found by** a model-run test of the operator's tools.

**How it showed.** With syncs of 20 ms, about one in six checkouts that were sent right after a pause's 200 was charged.

**Cause.** A pause was answered once the answering node had it. The shards' leaders enforce it, and each went by the settings that it had saved.

**Fix.** Leaders go by the newest settings that they have heard. A pause is answered once every member has those, or after 1.2 s if the silent ones are too few to go on alone, and gets 504 otherwise.

**A cut-off shard** with most of its replicas used to go on taking work. Its leader now refuses new work once its lease
on the settings has ended and most nodes are silent, and the pause waits 3.5 s if silent nodes could be such a shard.
Answering 504 then was rejected, since operators pause during a shard's outage.
`AdminOutagesTest.aPauseHoldsAtAShardThatIsCutOffWithMostOfItsReplicas` shows it.

**On the smaller side** of a partition, a pause gets 504 and names the nodes that go on. They
[can't be stopped from there](revoked-key-works-on-the-larger-side.md). `AdminOutagesTest.aPauseOnTheSmallerSideIsNotConfirmed` shows it.

**Cost.** A pause takes a ping longer, and 1.2 s while a node is dead.

**Test.** `LateCopiesTest.aPauseHoldsEverywhereOnceItIsAnswered`.
