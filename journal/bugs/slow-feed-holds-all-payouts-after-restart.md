# slow-feed-holds-all-payouts-after-restart

**Found by** a model's review of changed tests. The fix of [all-old-disks-deny-sales](all-old-disks-deny-sales.md) caused it. **Fixed** for checkouts. It is **open** for refunds, payouts and balances, and has no fix without a synchronous archive.

**How it showed.** Most nodes restart while one gateway's feed can't be read. All requests then got 503, those for other gateways too. An answer that takes over 30 s counts as none.

**Cause.** Any feed may show that the disks went back, and a balance from old disks must not be paid or shown anywhere.

**Why payouts wait.** In one history the nodes restart on their own folders. In another the seller has been paid at the silent gateway, and the nodes are put back to snapshots. They have the same disks and get the same answers in both,
so a rule that pays in the first pays twice in the second. A synchronous archive tells them apart, and then no feed is waited for.

**What failed.** We let the feeds that can be read settle the doubt. The first history then passed, and in the second the seller got 3,500 for 2,500.

**Fix.** The shard knows which feeds it has matched, and serves the checkouts that can't have used the others (`ClearedCheckouts`). A new order counts with every gateway that it allows, since its lost first attempt may have gone to any.
The 503 names the gateway, and the check `comparison` makes `cluster status` exit 1. That check impairs no node, since the next leader would wait too. `/readyz` passes, because the node serves what it can.

| Also considered | Why not |
| --- | --- |
| Serve the refunds of those checkouts | They draw on a seller's balance, which the unread feed may show to be paid out |
| Serve them if each folder's seal shows that it is no file copy | A snapshot keeps its seal. Today the feed stops it from paying twice, and then nothing would |
| Send an order that lists both gateways to the one that answers | If its first attempt was captured at the other in lost writes, its shopper pays twice |

**Cost.** If the unread feed later proves a rollback, the sales that were taken meanwhile are only in the old folders. A hold whose cancel was lost reads as authorized until then, as it does when no feed has a trace of the loss.

**Tests.** The suite `dead-gateway` plays both histories, and finds the planted bugs `order-beside-unread-feed` and `checkout-of-unread-feed`.
`DividedRunTest.theRestWaitsAfterARestartWhileAnotherGatewayIsSlow` and `forThatOneMayHavePaidItInWritesThatWereLost` are the two histories of a payout, and `theRestGoesOnAfterARestartThoughAnotherGatewayIsSlow` is expected to fail.
