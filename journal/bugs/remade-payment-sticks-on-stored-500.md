# remade-payment-sticks-on-stored-500

**Found by** a model-run test of restores on real processes. **Fixed** where keys can be closed, and **partly** elsewhere.

**How it showed.** A lost run's payout had met a stored 500. The run was made again, and the seller's balance had changed, so the gateway rejected the key. The payout failed after 47 s, and waited for the next run.
If one of its copies went unanswered meanwhile, at an adapter that closes no keys, it and its run stayed open until `stuck settle`. No money moved wrongly.

**Cause.** The payout didn't know that a lost cluster may have used its key. So it took the rejection for a passing fault, and sent copies for ten seconds. An unanswered one may have run, and a rejection proves nothing of it.

**Fix.** The era's start says whether the gateway may still have a lost cluster's keys. In that time, a run's payout gives its key up at the first rejection.
Where keys can be closed, it closes that one and is paid under the next. Elsewhere it sends no further copy, and fails, so that the next run pays the seller.

**What failed or wasn't built.** A build took a new key after an empty search. But the rejection may also mean that the first making's payout is pending.
In the simulation, with a search that hid that one, the seller got payouts of 1,000 and 2,000 out of a balance of 2,000.
Putting the era into the key has the same flaw, and also loses the gateway's own refusal to pay an equal amount twice.

**What is left.** At a gateway that closes no keys the seller waits for the next run. If the very first copy is unanswered, the payout could be made twice, and so waits for an operator.

**Cost.** For a key's lifetime after such a restore, a passing rejection fails a run's payout at such a gateway, where ten seconds of them were forgiven.

**Test.** `RepeatedRunTest.itsPayoutEndsThoughItsKeyIsRejectedAndOneCopyIsLost` and `andIsPaidWhereThatKeyCanBeClosed`.
