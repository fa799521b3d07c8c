# slow-feed-holds-all-payouts-after-restart

**Found by** a model's review of changed tests. The fix of [all-old-disks-deny-sales](all-old-disks-deny-sales.md) caused it, and it is **open**.

**How it shows.** Most nodes restart while one gateway's feed can't be read. Payouts then wait at the other gateways too.

**Cause.** Any feed may show that the disks went back, and a balance from old disks must not be paid anywhere. That fix stays, since the bug before it paid sellers twice.

**Test.** `DividedRunTest.theRestGoesOnAfterARestartThoughAnotherGatewayIsSlow` is expected to fail.
