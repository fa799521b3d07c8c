# readers-on-a-slow-link-cause-elections

**Found by** a model's reading of 0.4.0, and then shown by a model-run test. It is **open**.

**How it shows.** Three nodes sold 20 orders a second for 15 s, through relays that limited each connection between them. Readers asked for `/v1/journal?limit=10000` in a loop. Each row is one run.

| Each connection | Readers | Changes of leader | Orders accepted |
| --- | --- | --- | --- |
| 100 Mbit/s | 0, 16 and 64 | 0 | All |
| 10 Mbit/s | 0 | 0 | All |
| 10 Mbit/s | 16 | 11 | All |
| 10 Mbit/s | 64 | 102 | 249 of 319 |

**Cause.** Pages share one connection with Raft, and a heartbeat waits behind every page that was queued before it. Once that queue holds 700 ms of data, followers elect another leader. The 16 MB beyond which packets are dropped aren't needed for this.

**Why it is left.** Nothing was built yet. Smaller pages or a lower cap on the queue would only move the rate at which it begins. Bulk reads need a budget, and a way between nodes that Raft doesn't share.

**What to do.** Read the journal with few readers where links between nodes are slow.

**Test.** `SlowLinkTest.readersOfTheJournalCauseNoElection` is expected to fail.
