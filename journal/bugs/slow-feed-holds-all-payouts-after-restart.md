# slow-feed-holds-all-payouts-after-restart

**Found by** a model's review of changed tests. The fix of [all-old-disks-deny-sales](all-old-disks-deny-sales.md) caused it, and it is **open**.

**How it shows.** Most nodes restart while one gateway's feed can't be read. All requests then get 503, those for other gateways too. An answer that takes over 30 s counts as none.

**Cause.** Any feed may show that the disks went back, and a balance from old disks must not be paid or shown anywhere.

**Why it stays.** In one history the nodes restart on their own folders. In another the seller has been paid at the silent gateway, and the nodes are put back to snapshots. They have the same disks and get the same answers in both,
so a rule that pays in the first pays twice in the second. A synchronous archive tells them apart, and then no feed is waited for.

**What failed.** We let the feeds that can be read settle the doubt. The first history then passed, and in the second the seller got 3,500 for 2,500.

**Also open,** with no test. A model-run test saw that `/readyz` gives 200 and `cluster status` exits 0 during this wait, and that the 503 doesn't name the gateway.

**Test.** `DividedRunTest.theRestGoesOnAfterARestartThoughAnotherGatewayIsSlow` is expected to fail. `butNotIfThatOneHasPaidItInWritesThatWereLost` is the other history.
