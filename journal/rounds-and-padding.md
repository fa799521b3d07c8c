# Playing a long sale

**Problem.** One audit needs 420 bytes of heap for each checkout, the simulated gateway kept every operation, and funds could be pending for ten minutes at most. So every figure was of a nearly empty cluster.

| Question | Options | Chosen because |
| --- | --- | --- |
| The audit's windows | Audit one while the next is played; **pause for each** | Totals can be compared only at rest, and the audit's reads would be in the next window's latencies. The price is that background work catches up in each pause |
| Earlier rounds' checkouts | Read all again at the end; **read a fair sample of 20,000 after each round** | All would double the audit's time. Every checkout is read back in its own round |
| What the gateway forgets | Start it afresh; spill to disk; **its oldest pages, as a ring** | Reconciliation is still reading the last round, and ids must never repeat |
| An aged cluster | Sell for days; pad the oldest run; **one more run of random hashes** | A new shard has no run to pad until its first checkpoint |

**Where rounds are weaker than one audit.** An entry's id is checked for repeats only within its round. A late operation for an earlier round makes the verdict `PARTIAL`, and not `FAIL`. A lost checkout of an earlier round is found only if it is in the sample.

**What padding doesn't show.** It gives filters and cold pages their real size. It has no segments, no large merges, and nothing that a rebuild or a backup would copy.

**What we found on the way.**

- The first gateway that forgot stopped reconciliation. A reader knows a feed by its first row, so that row now stays.
- The gateway's record was said to hold 64 GiB, but its feed marks a failure by a handle's sign, and would have misread every row past 32 GiB. It now stops there with an error, unless it forgets.
- The load's UUIDs all shared eight bytes, which would have flattered any figure for compression. They are now random in both halves.
