# restore-sends-forgotten-refund-key

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** A refund reached the gateway after the backup and stayed pending, unseen by the search. The restore took longer than the gateway keeps keys. The refund got `never_made`, was made again after the resume as the manual says, and was paid twice.

**Cause.** An empty search ruled the lost cluster's copies out, and the key's life then began anew. A refund or payout that the backup had as unsent was dated from the resume in the same way.

**Options.**

| Option | Why it lost or won |
| --- | --- |
| Date every key from the backup, and leave it to an operator when it is too old | Safe. But after a backup of half a day, every refund and payout until the finish would need its own settling |
| Hold all refunds until the payouts are opened | Safe, but it delays them after every restore, also where the key is young and protects them |
| **Date the key from the backup, and hold a call whose key is too old until the payouts are opened** | Chosen. That step already demands the missing fact |

When the payouts open, the old keys are refused, the feed is read up to the providers' list of pending operations, and the search has shown each one on that list. So all that the lost cluster made can be seen, and one look-up that the feed
vouches for rules it out. Reversals on the list were skipped before, and must now show too, or the list gets 409 `not_shown`. `UntracedTest` listed a reversal that never existed, and now lists a real one as well.

**Cost.** After a backup that is older than half a key's life less an hour, which is 11 hours with keys of a day, refunds start at step 8 and not at step 7.

**Left.** Before the resume, `recover --fail` and a chargeback that lowers an unsent refund still end its key on an empty search. The first is an operator's word. The second gives the refund a new key, which is sent before step 8 if the backup is young.

**Test.** `ForgottenKeyTest`, and `CallSafetyTest.aKeyThatMayHaveRunIsNotSentAfterItsLifetime`, which had excused this case.
