# What a real order costs the shards

**The aim was 50 µs less on the shards' side. By the sum of its parts a short sale gained about 14, and a long one [another 8 to 20](sealing-once.md).** That is far from what six cores need for 25,000 realistic orders a second.

## How it was measured

The machine was an AMD EPYC with 32 vCPUs and no counters, whose other cores were busy. Its speed drifted by a third within minutes.

- **Stages.** `tpay bench --stages` on three one-core nodes at 7,000 a second, over seconds 26 to 50. Every audit was clean. Rounds clock themselves, so **the total hardly moves whatever an order has**, and only the stages tell.
- **A replay.** One node's log of such a run is applied by several builds in one JVM, 64 KB each in turn, with the cache flushed between. It compares their histories and images. Two builds' ratio repeats within about 1%.

## What each thing adds

These are of d8d28b9a. All have TLS and a stored key. The last column has three runs, and the others one.

| µs a checkout, three replicas | Short ids | UUIDs and metadata | And pending funds |
| --- | --- | --- | --- |
| The sagas' apply, with releases' events | 32.4 | 30.9 | 34.6; 32.5; 33.0 |
| The ledger's apply | 16.0 | 15.6 | 38.5; 35.9; 34.9 |
| Index, history and checkpoints | 24.2 | 24.0 | 33.1; 30.6; 30.2 |
| Outbox, reads, reconciliation and search | 27.2 | 27.1 | 29.2; 27.8; 26.6 |
| The log, batching and Raft | 59.9 | 54.0 | 42.9; 49.8; 50.9 |
| All stages, with the fronts' | 388 | 379 | 389; 384; 387 |
| All that `apply` calls | 62 | 61 | 93; 86; 86 |
| Of which followers | 34 | 34 | 56; 51; 49 |
| Commits a second, in all | 2,680 | 2,820 | 1,440; 2,460; 2,750 |
| The replay, **one** replica: µs | 16.1; 14.4; 12.8 | 16.6; 14.2; 14.7 | 28.9; 29.2; 27.7 |
| KB allocated | 9.4 | 10.9 | 20.9 |
| Bytes of log | 570 | 830 | 1,010 |

- **Pending funds add about 28 µs**, since they double a checkout's entries and add an event for each leg.
- **Long ids and metadata add bytes, and at most 2 µs** on this side. We didn't part the two.
- **Followers are 50 µs**, and 34 without pending funds.
- **Small batches.** The log and Raft rise by about 7 µs for each further 1,000 commits a second at this rate, which is 50 µs a commit. The log takes 130 to 190 µs for each sync. At 25,000 a second a checkout's share of both is a third as much.

**The fixes since 0.7.0 added about 4 µs.** In the replay the sagas' apply took 15.4, 14.0 and 13.8 µs for 0.7.0, and 16.7, 15.4 and 15.2 for d8d28b9a. The ledger's was within 1%.
The profile puts that on open checkouts lying in blocks, where a look-up is five cache misses and was two. Comparing replicas takes 0.6 µs, and counting memory and slicing turns about 1.

## What each change gained

The replay's µs for one replica, in three rounds. Compare only within a row. Histories and images stayed the same, so none of these needs a feature level.

| Change | Of | Before | After |
| --- | --- | --- | --- |
| A leg's ids stay bytes from its sale to its event (2ab0470d) | Both | 31.4; 29.1; 29.3 | 30.5; 28.1; 28.4 |
| A page of deadlines is sorted once, and no tree is walked for a leg (df310c8f) | Ledger | 14.0; 13.2; 13.4 | 13.4; 12.6; 12.7 |
| A batch's checkouts are prefetched (053e1a3e) | Sagas | 16.1; 14.7; 14.7 | 15.4; 13.9; 14.0 |
| An empty key makes no array (5b9f1ef2) | Ledger | 13.5; 12.6; 12.8 | 12.9; 12.1; 12.3 |
| A step's sales are prefetched (c10d7e7f) | Ledger | 12.5; 11.8; 11.0 | 12.1; 11.5; 10.6 |
| **All of them** | Both | **20.2; 20.7; 26.0** | **17.3; 17.7; 22.5** |
| The first four, on short ids with no pending funds | Both | 16.1; 14.4; 12.8 | 15.2; 13.5; 11.9 |

So `apply` takes 14% less, which is 12 µs of three replicas' 86. It allocates 19.0 KB, where it took 21.0. That last build also has the same hour's other fixes. The prefetch [had failed before](shard-reactors.md#what-failed), when it had fewer misses to overlap.

Two changes are on the leader alone, so they have only the stages' figures. These are µs a checkout in separate runs.

| Change | Before | After |
| --- | --- | --- |
| The keys from before a checkpoint stay while they are asked for (740293e6): searching the index, with six shards of each kind | 3.3; 3.9; 3.6 | 1.6 |
| The same with three of each | 5.2; 5.4 | 1.9 |
| Matching and search leave out entries and releases (877badcd): reading and decoding for them | 5.3; 5.3; 4.9; 4.4 | 4.1; 3.8; 3.5; **4.7** |

In one pair of whole runs, `apply` took 85.6 µs before and 83.1 after, while stages that we hadn't touched were about 8% dearer in the second.

**Other traffic,** one run each with a clean audit. The newer build has the same hours' other work too.

- With carts of 30 and 50 legs and a hot seller, at 600 a second, `apply` took 908 µs a checkout before and 862 after. The added p99 was 320 and 357 ms, so both missed the limit.
- In `sale-quiet.json`, `apply` was 1.5% of the nodes' CPU. That run was cold and profiled, on one-core nodes, and added 99 ms at p99 where 15 are allowed. It had no control, so it says nothing about the quiet sale's wait.

## What failed, and wrong guesses

| Tried | Result |
| --- | --- |
| Long numbers a word at a time (32dbba2f) | 1.3% to 2% of `apply`. It needs instructions that some processors lack, and writes past the encoder's end |
| Sorting the whole page of deadlines whenever one is taken | A quiet shard paid 12 µs for a leg, where it had paid 0.17. New ones are now merged in, at 0.25 |
| Prefetching allocations further ahead, or for writing | At best 3%, in processes side by side, which is their noise |
| The JVM's usual inlining | Within 1% of `apply` |

- **We spent a while on a gap that wasn't there.** A replica's apply took 28 µs in a node and 12 in the replay. We suspected code that was stuck in the first compiler, but 99% of the samples were in optimized code. We suspected the rehearsal's profiles, but a rehearsed replay was only 3% slower.
  The replay had counted the seconds after the sale as if they had checkouts, and had met a fast quarter of an hour.
- We expected the strings of a release to be a third of its cost. They were a tenth.

## What stands in the way

- **The profile is flat.** In the replay, nothing but the history's system calls and a look-up's misses has over 2% of `apply`. Each change above is worth 2 to 3 µs.
- **Followers still take 45 µs.** They must write the leader's history byte for byte, and that needs every rule and balance. Only shipping results would end that. It wasn't built: [it needs another failover](behind-the-commit.md#not-built), and replicas could no longer check each other.
- **The authorization's own commit is an eighth of `apply`.** It could wait for the captures and share theirs. That wasn't built, since a checkout would show `pending` for a second longer, and a new leader would ask for all those authorizations again.
- **Freed time becomes more rounds.** These nodes were 92% to 100% busy with every kind of order, so only a ramp can show a gain as capacity. None was run.

**A late sale costs far more.** A deferred sale that comes over 15 s after its checkout searches its quarter second's page of sales, to rule out an earlier copy. In one overloaded run, with cold code, that was 13 of the ledger's 67 µs. The pages grow with the rate, so it may deepen an overload. It wasn't changed.
