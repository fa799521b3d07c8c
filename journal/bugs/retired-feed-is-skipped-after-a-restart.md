# retired-feed-is-skipped-after-a-restart

**Found by** a model's reading of [the comparison after a restart](all-old-disks-deny-sales.md). **Fixed.**

**How it showed.** A retired gateway was drained again, and refunded a sale. All nodes then started on copies from before that, and the seller was paid for the sale.

**Cause.** The books go on without a retired gateway's feed if it can't be read, and the comparison took that for the feed's end. One failed read was enough, and a node fails each until it has proved the gateway's account.

**Fix.** A shard in doubt goes without a feed only if its gateway is closed.

**What failed.** A model-run test then found that such a gateway couldn't be closed if its address answered with an empty feed, or another account's. `close` now refuses only if the account on record answers.

**Cost.** Without a synchronous archive, a retired gateway that no longer answers stops the cluster after most nodes restart, until it is closed. `gateways close` works meanwhile.

**Test.** `RetiredFeedTest`.
