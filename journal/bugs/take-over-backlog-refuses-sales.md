# take-over-backlog-refuses-sales

**Found by** the take-over drill.

**How it showed.** Refusals lasted 85 s past the promotion, and `promote` gave up after 20 s on a slow feed.

**Cause.** The clients' repeats compete with new orders. The command had one call's patience.

**Fix.** `promote` now asks again for as long as the feeds make progress, and the drill runs it once.

New payments and captures now share a full queue: neither kind is refused while it has fewer writes waiting than the other (`QueueShare`). So a queue can be up to twice as long in such an overload.
Each row is one run of the simulation, on 3,000 captures beside 2,000 sales. In the middle two, the kind that yields was refused while the queue was over half full, and for a second after a refusal of the other.

| Admission | Sales refused |
| --- | --- |
| Alike | 237 |
| Captures first | 502 |
| Sales first | 0 |
| **Half for each** | 19 |

"Sales first" wasn't kept, since a lasting overload of sales would then refuse every capture of goods that have shipped.

**The first burst.** Those 19 were all sent within about a second of the backlog's start. A node lets a queue go 750 ms beyond its room, in case that is a stall, and a new node reckons that by a pace that it only assumes.
So it let in two seconds' worth of captures, and the shard's leader refused whatever came behind them. A narrower [slow start](burst-of-captures-ends-late.md) didn't help: 26 sales were refused.
Now captures that have half of the queue don't go beyond its room. No sale was refused in that run, or on ten other seeds.

**Cost.** A job of captures gets 429 sooner in a stall. The drill with two million checkouts wasn't repeated.

**Test.** `RecoverCommandTest.aPromotionWaitsForFeedsThatMakeProgress` and `TakeOverBacklogTest`.
