# search-misses-void-of-spare-hold

**Found by** a model-run test's record of clients.

**How it showed.** The answer to a spare hold's void was lost, and its callback was acknowledged. For 10 s a search by the
void's id found nothing, and said `"complete": true`.

**Cause.** [Such an id was saved](search-misses-a-spare-hold.md) only from an answer. A callback about no open call was
acknowledged and dropped. The same hid a spare hold that only a callback had told of. A declined void or reversal was lost
too, once the next attempt took its place in the checkout.

**Fix.** The leader saves the id of every such callback before it answers, unless the checkout or the refund names it. The
signer must be a gateway that the checkout has been at. From the level of 0.7, a declined void or reversal is saved as it settles.

**Rejected.** Answering `"complete": false` while any call is in doubt. A busy shard always has one, so every miss would be incomplete.

**Cost.** A callback that comes after its call's answer now reads its checkout.

**Test.** `OperationSearchTest`, and `FailingUndoingTest.aSearchFindsTheFirstAttemptAfterOthers`.
