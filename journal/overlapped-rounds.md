# Overlapping a leader's rounds

**Problem.** A shard had one round in flight, so a commit or a read first waited for the round before. With 30 ms between
nodes and a forward, the floor is two round trips and an fsync: about 61 ms. A busy shard took 2.5 round trips at the median and 3 at p99.

**Method.** The simulation's `far-rounds` suite, in virtual time: one shard, 100 writes and 100 reads a second through a
follower, and syncs of 1 ms. Each figure is the mean of four seeds, in ms. The two variants are planted in `scripts/planted/rounds.sh`.

| | Write p50 / p99 | Read p50 / p99 |
| --- | --- | --- |
| One round in flight | 78.2 / 94.4 | 78.6 / 94.6 |
| Rounds overlap and reads have confirmations of their own, but the library sends the entries (`one-append-in-flight`) | 78.5 / 94.7 | 76.4 / 95.2 |
| **And entries go ahead of the library** | 63.8 / 66.9 | 63.1 / 66.7 |

We expected the second row to fix the reads. It doesn't: a confirmation goes only to a follower that has been sent the
whole log, and a read that leaves with a batch waits for it. So the library's one append in flight had to go.

| Way around it | Outcome |
| --- | --- |
| Alternate between the followers | Not built. It halves the wait at best, and gains nothing while one is down or further away |
| Give the library made-up answers | Not built. It would take a dead follower for alive, and never step down |
| A Raft core of our own | Not built: the row below is within 6 ms of the floor |
| **Send each entry ahead, and withhold the library's own request for it** | Chosen: `AppendPipeline`, 60 lines. Repeats and repairs stay with the library, and followers see ordinary appends |

It costs two calls into the library's `impl` package. One tells it that its own copy counts, which it otherwise learns only as it
sends the entry. The other has it go on after an answer that brought no news. Before, the next entry then went only to the other
follower, and waited if that one was slow.

**Reads** use the field of an append that the library keeps for its own queries, which we no longer use. Every release
repeats it in its answer. A held read is confirmed once, as it arrives, and the commit that releases it needs no further round.

**Pace.** Where CPU is the limit, more rounds only add to it. Rounds overlap only if the quickest of the last 5 to 10 s took
10 ms or more, and the latest under twice that. They then leave at a tenth of the round trip. Otherwise there is one in
flight, as before. The thresholds weren't tuned. A reactor that keeps up with its ticks [has since got two](shard-reactors.md#what-each-change-gained).

**On real processes,** at 300 checkouts a second with 30 ms between nodes, d078c0f added 201 ms at p99, and a submit or read
took 88. The aims were 200 and 80. That was one run, with its tools on the same 8 cores, where the clients were themselves
12 ms late at p99. An earlier run, on 32 cores under a load average of 80 to 100, gave 289 and 109. Both audits were clean.

## The leader's own disk

An acknowledgement used to wait until all of the leader's log was durable. With rounds overlapping, that would include entries
that came long after. It now waits only for its own entry. Up to 0.3.0 it didn't wait even for that once both followers had it, which
[was unsafe](bugs/commit-rests-on-followers-alone.md). With 60 ms more on each of the leader's syncs (`far-slow-leader`), a write's p99 was 67 ms then, and 94 at seed 1 without it.

## A follower that trails

An append had at most 32 entries, so a follower 150 ms away got about 200 a second, and copied the state again and again. One
that answers now gets up to 512, or 1 MB. A follower also counts its 300 ms of failing appends from the first failure, and not from its
last success: an entry that is sent ahead may be the first to arrive after a silence.

## Failover

The slowest write after a node is killed, frozen or cut off, in the `failover` suite:

| | Seeds | Within 750 ms | 750 to 1,000 | Over 1,000 |
| --- | --- | --- | --- | --- |
| Timeout of 800 ms, looked at every 100 to 125 | 50 | 38% | 36% | 26% |
| 700 ms, looked at as it runs out. Pre-votes repeat after 20 ms, and nobody waits for a rival with a shorter log | 150 | 73% | 7% | 21% |
| And a router tries another replica after 800 ms, not 1,000 | 100 | 69% | 31% | 0 |

The last row's gain is on nodes that have no replica of the shard. A closed connection isn't used as a sign. It doesn't prove
that the leader has stopped calling the gateway, so the lease would have to run out all the same, and that is most of the wait.

**What failed.** The first version kept the lease at 600 ms, which quietly cut the clocks' margin from 25% to 14%. It is now
525 ms, and until every node is upgraded a follower waits the old 800 ms. An old leader's lease is thus as safe as it was.
