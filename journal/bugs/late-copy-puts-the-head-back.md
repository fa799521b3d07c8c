# late-copy-puts-the-head-back

**Found by** a model's reading of the code. **Fixed, and never released.**

**How it showed.** In the simulation, the store carried out an old write of each node's head after the nodes were lost, and then lost their newest log objects. The take-over called that archive whole, without a confirmed payout hold.

**Cause.** [The head](archive-tail-loss-is-unseen.md) is the only object that is overwritten with other content. A write that is slow or fails is repeated, and its first copy may land at any time.

**Fix.** While a copy under the head's name is unanswered or has failed, each head is also stored under a second name. That name is given up as soon as it has such a copy itself. A restore reads both, and the higher counts.

| Option | Why not |
| --- | --- |
| Wait for every copy | One that has failed may land at any later time |
| Write each head once, under a new name | If the newest is lost with the log, an older one would vouch for the rest |
| `If-Match` | A folder has none, and it would be a new demand on buckets |

**Cost.** After one failed write, a node stores two heads side by side until it restarts. Beside a store that takes over 100 ms, each head costs a second write and a delete.

**Test.** `LateHeadTest`.
