# A shop's key could make the platform pay any amount

**Found by** a reading of release 0.7.0, and then shown by a model-run test on real processes. **Fixed.**

**How it showed.** A `checkout` key funded an order of 999,999,999,999 from a source that it made up, and a schedule paid the seller. Such a key couldn't have a daily amount.

**Cause.** A request beyond an allowance waited for an approver, which a shopper can't do. So the shop's scope was left out.

**Fix.** A `checkout` key can have a daily amount. It counts what funding pays of an order, and a refund's `platform_share`. The excess gets 403, and saves nothing.
The count is the one that other keys have, on the home ledger shard. Its record has no body, since an order's holds the card's token.

| Option | Verdict |
| --- | --- |
| Give each checkout shard a part of the amount | No extra write, but one large gift card would be refused with most of the day unspent. Not built |
| Count only after the order is saved | Racing orders would all pass. Not built |
| **Count first, on one shard** | Chosen |

After a restore, other keys lose their day, since their lost requests can't be counted. A shop would then be unable to sell, or to send its lost orders again. Those count again as they come back.

**Two slips,** which a model-run test of the fix pointed out. A lost order that the gateway had charged was at first let through whatever was left, but the gateway's record doesn't state an order's funding, so it could have come back with any. And a refund that got 422 used up the day. Now no refusal counts, for any key.

**Cost.** A funded order of such a key takes one more read and one more write, and needs the home ledger shard. Other orders and other keys pay nothing.

**Test.** `ShopAllowanceTest`.
