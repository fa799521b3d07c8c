# take-over-backlog-refuses-sales

**Found by** the take-over drill. **Partly fixed, and open.**

**How it showed.** Refusals lasted 85 s past the promotion, and `promote` gave up after 20 s on a slow feed.

**Cause.** The clients' repeats compete with new orders. The command had one call's patience.

**Fix.** `promote` now asks again for as long as the feeds make progress, and the drill runs it once.

**What is left.** The refusals. Two orders of admission were built, and tried once in the simulation, on 3,000 captures beside 2,000 sales. The kind that yields was refused while the queue was over half full, and for a second after a refusal of the other.

| Admission | Sales refused | Last capture, s |
| --- | --- | --- |
| Alike, as today | 237 | 4.3 |
| Captures first | 502 | 4.2 |
| Sales first | 0 | 4.1 |

The last wasn't kept, since a lasting overload of sales would then refuse every capture of goods that have shipped. Left to try is half of the queue for each.

**Test.** `RecoverCommandTest.aPromotionWaitsForFeedsThatMakeProgress`. `TakeOverBacklogTest` is expected to fail.
