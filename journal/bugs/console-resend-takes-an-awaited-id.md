# console-resend-takes-an-awaited-id

**Found by** a model-run test of the console's fixes, in a browser against real nodes.

**How it showed.** A payout was lost on its way, and another key asked for one under the same id, which awaited approval.
The first was sent again and paid, so the second could never be approved.

**Cause.** `Once.send` looked for a taken id only before its first attempt.

**Fix.** A repeat looks too. If another key's request awaits approval under its id, it sends nothing and says so. Once that
request is rejected, the repeat goes under the same id. Once it is made, the lost request can never arrive, and the next
id is safe. A dialog that is opened anew meanwhile shows the lost request, and asks whether another is meant.

**Not taken.** Moving the repeat to the next id at once could pay twice, since the lost request may still arrive. Having
the server refuse an awaited path would make every refund and payout read the home ledger shard. So a lost request that
does arrive late still takes the id, and the approver's dialog then says that it is taken.

**Cost.** One or two more reads for a repeat.

**Test.** `console/test/stale.js`: a lost payout isn't sent again.
