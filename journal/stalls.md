# The tail, found by watching for stalls

These are [speed runs](README.md#reading-older-entries) from before 0.3.

After [the first changes](README.md#speed) the median was 15 to 25 ms and the p99 four to eight times that. We blamed checkpoint syncs and the host, and
took the CPU for full. **Both guesses were mostly wrong.** Under `spike.json` the same 12 cores completed 39,400 a second,
at 280 us each, so at 25,000 a third of the CPU is self-clocking's small batches and not a limit. And a throwaway thread
that pinged each lane, and printed its stack when the answer took over 12 ms, showed that the stalls had several causes.

All runs here are *busy*, 48 to 55 s long, and single. Added p50 / p99 in ms:

| Change, on top of those before | `sale.json`, 25,000 | `peer.json`, 45,000 |
| --- | --- | --- |
| None (258d462) | 46 / 202 | |
| A log entry's bytes are let go once both followers have it (1bab25e) | 40 / 315 | |
| Four lanes (05e61ff) | 52 / 184 | |
| The leader alone searches the index (d815f2e); a fixed heap, touched at start, with 16 MB regions (e514043) | 37 / 124; 26 / 97 | 34 / 164 |
| The same with three lanes | 26 / 122 | 42 / 317 |
| The feed is parsed off the lanes (cc684d9); checkpoints take turns (7a82e1c) | 32 / 99 | 48 / 110; 33 / 93 |
| The same, with the heap not touched at start | 57 / 170 | 55 / 134 |
| No append just to tell of a commit (3e2b143); fewer look-ups and survivors (5755703) | 35 / 113 | 27 / 71 |
| The load generator and gateway on ZGC (7589f51) | 30 / 92 | |

- **The Raft log was on the heap.** MicroRaft keeps 2,048 entries a shard whatever their size: about 500 MB at the sale's rate,
  all copied by the collector, and more under overload. Letting go did nothing for the p99 alone, but it bounds the memory.
  A follower that needs a released entry is told to copy the state, as for any trimmed log.
- **One lane parsed the whole cluster's settlement feed**, 180,000 rows in a burst each second under `peer.json`. Three
  checkouts in ten post to that lane's ledger shard. In the CPU profile it was 2%, so we had never looked at it.
- **Checkpoints came in clumps.** They were due after a whole number of log segments, so two or three shards on each node
  synced at the same moment, and nearly every slow log sync fell in a segment's first 2 MB.
- **All three replicas searched the index for every new id.** The leader now marks a submit that it has proved new, which took
  the index from 3.8% of the sale's CPU to 2.5%. The mark is a last byte that 0.1.0 ignores; a new command would have stopped a
  rolling upgrade. A filter of our own in memory would grow with the history, and wasn't built.
- **MicroRaft follows each commit with an empty append**, so a follower applied one entry before it wrote the next. We drop
  those, and the next append or heartbeat carries the news. It wasn't timed apart from the rest of its row.
- **A pause that touches new pages is long** on this virtual machine: 36 ms on average against 25. [An earlier run](reactor-count.md) said that
  touching the heap changed nothing; the noise then was larger than the effect. So was it for three lanes against four.
- **Our own load generator paused for 20 to 37 ms each second**, and that counted as time added. Its lag at p99 was 8 to 13 ms
  under G1 and is 0.7 ms under ZGC. That part of the gain is in the measurement, not in the nodes.

Tried on the sale, and dropped:

| | Added p50 / p99 | Why |
| --- | --- | --- |
| A young space of 128 MB; of 256 MB | 40 / 219; 41 / 132 | Pauses of 10 and 16 ms in place of 27, but seven and four a second |
| Generational Shenandoah; ZGC | 75 / 368; 125 / 387 | Still more CPU than the pauses cost |
| Three ledger shards in place of twelve | 53 / 365 | Fuller outbox batches saved no CPU |
| A 100 us time slice for the log's thread; lanes pinned to cores as well | 33 / 121; 28 / 107 | That thread waits for a core 30% of the time, and neither changed that much |
| Less inlining, as small nodes have | 30 / 85; 34 / 88; 40 / 114 | Within the noise |

On a quiet day the p99 is about 31 ms, against a limit of 15, and two tries changed nothing that we could see on a *busy* disk: only the
first compiler (32 ms), and a heap touched at start with the log's file filled with zeros ahead of the writes (29 ms). The profile
is wake-ups, sockets and syncs on one core, with 14% for the compiler. We blamed the five commits in a row, each with its own sync. [That was wrong](quiet-day.md).
