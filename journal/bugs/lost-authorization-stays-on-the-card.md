# lost-authorization-stays-on-the-card

**Found by** a model's reading of the manual and the journal.

**How it showed.** A manual checkout from after the backup is never sent again. Its hold stays on the card until it expires, and no break shows it.

**Cause.** The feed has no row for an authorization, and the search needs a reference, which has the client's id in it.

**Fix.** The missing fact is the list of open authorizations. An adapter can now serve it, and otherwise `recover --finish` exits 1 until the operator gives the provider's. Each that has no checkout is voided (`LostHolds`).

| When to void | Verdict |
| --- | --- |
| At the resume, or with the pending payouts | A late repeat of the order could take the hold up while its void is on its way, and read `authorized`. That needs a record of the refusal in the shard |
| **At the finish** | No repeat is searched for any more, so nothing races, and nothing is stored |

**Cost.** The money stays reserved until the finish. Each open authorization takes one read of its shard, and each lost one a search and a void, [one at a time](finish-never-voids-at-a-rate-limit.md).

**Test.** `UntracedTest.aLostHoldThatNobodySendsAgainIsVoided`.
