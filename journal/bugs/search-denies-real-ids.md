# search-denies-real-ids

**Found by** a model-run test of the console.

**How it showed.** For the gateway's id of a payout or its return, the console said that no gateway operation has it. A "Payout returned" row didn't name its payout.

**Cause.** Only checkout shards have a search index, and the page took their silence for proof. A late fact stored its payout's id only for a failure.

**Fix.** A ledger shard files a payout under the gateway's id when it ends, and under each return's. Its leader knows the ids of pending ones. The console also looks for a seller and a run, tells of a look-up that fails,
and for no result says what it searched. A return's late fact has its payout.

| Option | Why not |
| --- | --- |
| The checkouts' index on ledger shards too | It would find old payouts as well. But each leader would read every sale's entries again, to index what is rare beside them |
| Ask the gateway for the operation's reference | It fails in an outage, and an adapter needn't serve a return by its id |

**What is left.** Payouts that ended, and returns that were booked, before 0.5 aren't found. Such a return's row shows the gateway's id of its payout.

**Test.** `console/test/true-words.js`, and the simulation's `reconcile` suite, with the planted bug `return-is-not-indexed`.
