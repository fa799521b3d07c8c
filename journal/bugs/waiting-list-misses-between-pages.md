# waiting-list-misses-between-pages

**Found by** a model's review of [the first fix](waiting-list-drops-polled-orders.md) of the list of waiting checkouts.

**How it showed.** A challenge that was polled between two pages, or a hold of which a leg was captured, was on no page.
And each page went through all awake checkouts, and sorted them, in one turn of the shard's loop.

**Cause.** The cursor was a position in the history, newest first. A checkout that is parked anew gets a position that the
cursor has passed.

**Fix.** `WaitingList` has two parts. Challenges and awake checkouts come first, by a hash of their ids, which never moves.
Each such page is a survey in slices, over the open sagas and the index entries that are due within a poll's interval. The
others follow by position. Their old entries stay in the index, and the cursor now remembers where the history ended, so
a record from after that hides none.

| Other design | Why not, by reasoning |
| --- | --- |
| Walk by position, oldest first | It misses none, but repeats every polled challenge, and never ends for a slow reader. It also starts among a week of dead entries |
| Order all by id | Each page would read millions of holds |
| A second, lasting index entry for each challenge | It changes `apply` and eviction for the sake of a list |

**What is left.** A hold that expires between pages may be left out. One that its client changes may come twice. Until
every node runs 0.8, the list is that of 0.7.0.

**Cost.** Each page of the first part looks at all of a shard's challenges. Three nodes on two busy CPUs had 3,000 challenges
and 3,000 holds, and were read three times in pages of 100, the last time with 600 ms between pages:

| | Listed, of 6,000 | A page's median, ms | The slowest page, ms |
| --- | --- | --- | --- |
| Before | 5,987, 5,981, 5,713 | 16, 20, 31 | 104, 129, 130 |
| After | 6,000 each time | 23, 15, 15 | 566, 161, 44 |

No checkout came twice. Larger crowds weren't timed.

**Test.** `ConsoleReadsTest`: challenges that are polled between pages, and a hold whose leg is captured.
