# The shard reactors' cost, and the collector's pause

**The aim was half of the shard side's CPU, and a pause under 8 ms. The CPU hardly moved.** The median pause at 25,000 a second on two-core nodes is now 8.1 and 7.4 ms in two runs, with the longest at 24 and 25. It was about 25 on another day, and other changes lie between; only the table below parts the causes.

## The problem

[The payment loops](fronts-and-background.md) moved work and removed little. At 10,000 realistic orders a second on three one-core nodes, a checkout took 279 us without the compiler. About 170 of that
was the shards': the ledger's apply 35, the sagas' 25, gateway calls 21, the history and index 32, the log and Raft 21. No method had over 9 us. A young collection paused for 30 ms.

## How it was measured

The machine was an AMD EPYC with 32 vCPUs, whose other cores ran tests. **The same replay took 7 and 12 us a minute apart**, so separate runs show only large changes. Three methods did better:

- **Turns.** A switch changes every few seconds within one run.
- **A replay.** One node's committed batches of a 50 s `sale-real.json` are applied by two builds in one JVM, 2 MB each in turn. It also compares their histories and images.
- **A census of survivors.** JFR's promotion events, with allocation buffers of 512 bytes, say what a collection copies. They overcount the larger objects.

## What a collection copied

We had blamed some 15 objects for each open checkout's calls. On a one-core node at 14,000 a second, 200,000 objects and 55 to 80 MB survived, and calls were only about a third of the objects.
The others were in flight between two commits, waited for the background thread, or were spans. And a third of the pause went on large arrays.

## Open calls

| Option | Objects for an open checkout, by the code | |
| --- | --- | --- |
| An object for each call, with its terms on a shared page | 4.9 | As it was |
| The same, linked through the calls | 2.9 | Not built |
| One array of rows for each checkout | 2 | Not built |
| Objects that are used again | 0 | Not built: a late timer that met a reused call could send it twice |
| **Rows in one array, from which a call is woken as an object** | 0 | Chosen (`RestingCalls`) |

Only an authorization or capture rests, and only while its first copy is all that has happened to it. The rules see objects as before. A call that a look-up has handed out stays awake, since its taker may keep it.
The gathering of captures lost its own state, which is now a mark on each call.

## What each change gained

| Change | Measured by | Before | After |
| --- | --- | --- | --- |
| Calls rest as rows (1ed7cc18) | Median pause on two-core nodes at 12,000, one run each | 16.6 ms | 12.7 ms |
| | The same on one core at 14,000 | 30 ms | **35 ms** |
| | The calls' stage in those two pairs, beside stages that rose by 3% and 10% | 20.9; 20.5 us | **23.8; 23.7 us** |
| The outbox, deadlines and recent releases as bytes, and UUIDs read by the word (62d0c9f6) | The replay, with the prefetch below: the ledger's apply on one replica | 11.3 us | 10.5 us |
| | The sagas' apply | 11.3 us | 11.1 us |
| Those, spans and the background thread's records as bytes, spare history blocks, and the HTTP client's rows | Median pause on one core, at 14,000 before and 16,000 after | 30 ms | 15 ms |
| The same changes | Median pause on two cores at 25,000, from the rows alone and on a slower host | 20 ms | 8.1 ms |
| A front ticks 1 ms before the rounds | Turns at 7,000: the waits for commits 1 and 2 together | 4.2; 4.7 ms | 2.5; 2.3 ms |
| A ticking shard may have two rounds in flight | Six pairs of turns at 25,000, mean added ms. The host slowed after the fifth turn | 37.5; 40.7; 57.5; 57.2; 53.3; 76.1 | 34.3; 35.7; 31.7; 52.0; **58.9**; 59.6 |
| | Four pairs on a noisier host | 108; 209; 70; 61 | 56; 106; 49; 60 |
| The log keeps 14 spare segments, not 4 | Not timed apart. A growing file's metadata was 5 of the log's 29 us at 12,000 | | |

So the rows **cost** 1 or 2 us. We had expected them to save 7, by halving the cache misses. But whatever was last touched 10 ms ago is a miss again, because allocation flushes the core's 1 MB of cache in that time.
The replay's histories and images were the same, byte for byte.

## What failed

| Tried | Result |
| --- | --- |
| Prefetching the sagas of 48 commands at a time (35b98c5f) | Finding a saga fell from 22% of the sagas' apply to 11%, and the prefetch took 7% |
| A round's steps pass the reactor's queue, and peers are read between tasks (f497d25b) | Mean added time in turns: 31 and 29 ms against 29, 31 and 31 at 20,000. At 31,000, 79 and 78 against 221, 72 and 46, of which the first was still warming. The rounds' hops fell a little and the gateway's rose |
| That, with two rounds in flight | 240, 68, 51 and 45 ms in the noisier run above. It may gain, but it reorders every reactor's tasks, which the simulation doesn't yet do |
| No wake-up for messages that would wait for the tick (e2ee0ff7) | Three nodes at 9,000 took 2.42 cores against 2.43 |
| That, and a leader's entry waits for the next sync that anyone needs | 2.38 cores. A quiet node would sync twice in a row |
| No such wake-ups, and a tick of 4 ms | 2.34 cores, and every wait for a tick would be a third longer |
| Ticks timed to the microsecond; a front 2 ms ahead | No shorter waits |
| Promoting every survivor at once | Median pauses of 18 and 14 ms on two nodes, and 14 on the third without it |
| A young space of 400 or 700 MB | 12 and 15 ms against 16, and two or three times as often |

Two parts of the plan weren't built:

- **A leader's image off its reactor.** It takes 0.2 us a checkout, as a stall of about 10 ms for each ledger shard every ten seconds. Copying its pages on write would hand some 20 MB to the next two collections, which costs as much.
- **Webhooks rendered in the background.** It removes no work, and no workload here has a webhook to judge it by.

## What stands in the way

`sale.json` at 25,000 on three two-core nodes, whole and with clean audits. The machine's other 16 CPUs shared its disk, and in the first two runs had a load of 60 to 130.

| Build | Accepted | Added p50 / p99, ms | CPU a completed checkout, us | Seconds whose submits passed 100 ms at p99 |
| --- | --- | --- | --- | --- |
| 5a933237 | All | 48 / **400** | 221 | One, for a cause that we didn't find |
| 5a933237 | All | 57 / **156** | 222 | One, in which a separate probe's sync took 197 ms |
| With two rounds in flight, and other work of that half hour. The load had fallen to about 20 | All | 34 / 64, which passes | 214 | None |

- **No hot spot is left.** On saturated nodes, a plain checkout's shard side is about 100 us. Gateway calls and the sagas' apply are about 22 each, and then come the ledger with 10, forwarding with 9, and the index and the history's writes with 8 each. Every further cut that we found is worth 1 or 2 us.
- **Followers repeat the leader's work.** That is 27 us for a plain order, and about 50 for a realistic one. Only shipping the leader's results would remove it, and [that needs another failover](behind-the-commit.md#not-built).
- **The wait follows the spare CPU.** Nodes that were 70% busy added 29 ms in the mean, which is the ticks' own price. At 82% they added 58, and at 95% between 46 and 221. No order of tasks changed that much.
- **What a collection still copies** on a busy one-core node is 100,000 objects and 50 MB. A third of the objects are checkouts that wait for the ledger. The bytes are new pages of accounts, images, the feed's pages and the history's caches.
