# Waiting for a shopper

## The problem

A challenged authorization is undecided for minutes, and many are never finished. Left as a pending call, each would be polled every
15 s, listed as stuck after 10 s, and counted against the 100,000 open checkouts of a shard. Worse, an open call is never abandoned, so a
checkout whose shopper had left could never end.

## Choices

| Question | Chosen | What lost |
| --- | --- | --- |
| Where does it wait? | Parked in the history, with no open call. Holds had the deadline index and the paced voids already | In memory and exempt from the cap: then nothing bounds memory |
| How does it end without the shopper? | A void of the undecided authorization. The protocol makes the adapter order that against the pass | Watching for a late hold, as for a dead key. That watch lasts 15 minutes, and a shopper may take longer |
| Who is late? | Whoever passed at or after the deadline, by the gateway's `passed_at`, which a last read fetches before the void | Whoever the void beats: voids wait for spare capacity, so the deadline shown would mean little. Whoever's pass is applied after the deadline, the first choice: it voided unreported passes of the last 30 s, and more when reads were skipped |
| How is a pass found? | The callback, the shop's `resume`, or a read every 30 s | Only the first two. Callbacks can be lost and a shopper can close the tab, and the minute can't rest on either. Reads that back off would be cheaper, but miss the minute too |
| Early captures? | Never for an order that allows a challenge | Only unchallenged ones. A next leader could commit a stale `requires_action` from the search after the last had sent captures. Treating them as possibly sent instead costs a read a leg for every challenge |
| A new phase? | No: `AUTHORIZING` with a `Challenge` | Phases are stored by number and compared by order |

Each read costs a share of a `WakeDue`, one command and one more parked record, so a shopper who walks away leaves about 20 records with the default 600 s. That wasn't measured in bytes.

## What the simulation taught

`waiting-crowd` has 2,000 shoppers wait at a gateway that takes 50 calls a second. Reading them all would need 67. In 8 seeds every one of the checkouts beside them, 15 a second for 70 s, was accepted.

The first version skipped reads only while the rate limit was on. But polls stayed capped for 200 s after the last refusal, so a thousand reads could queue, ahead of the polls of
pending captures and of every deadline behind them. For [a crowd too large to read](bugs/unreported-pass-is-found-late.md), a leader now queues 16 at most, at the lowest priority, and the rest miss their turn after a second.

That scenario first expected unreported passes to be found within a minute once the limit had been gone for 60 s, and 3 of 4 seeds failed. The check was then moved to before the limit, which was wrong: the
fault was the cap's. The check is back, where it failed 4 of 4 seeds, and the cap now doubles every 4 s once the limit is lifted. The scenario also has a shopper pass
150 ms before the deadline and one 150 ms after, unreported, with and without a limit.

Under faults, few shoppers get to pass after their deadline, since the void is usually first: 4 of about 3,000 in 60 seeds of `challenges`. That is enough to find `late-pass-counts`, at seed 34 on the last
build. The five other bugs of `scripts/planted/challenges.sh` were found by then too.
