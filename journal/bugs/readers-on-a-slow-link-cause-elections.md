# readers-on-a-slow-link-cause-elections

**Found by** a model's reading of 0.4.0, and then shown by a model-run test.

**How it showed.** Three nodes sold 20 orders a second for 15 s, through relays that limited each connection between them. Readers asked for `/v1/journal?limit=10000` in a loop. Each row is one run.

| Each connection | Readers | Changes of leader | Orders accepted |
| --- | --- | --- | --- |
| 100 Mbit/s | 0, 16 and 64 | 0 | All |
| 10 Mbit/s | 0 | 0 | All |
| 10 Mbit/s | 16 | 11 | All |
| 10 Mbit/s | 64 | 102 | 249 of 319 |

**Cause.** Pages share one connection with Raft, and a heartbeat waits behind every page that was queued before it. Once that queue holds 700 ms of data, followers elect another leader. The 16 MB beyond which packets are dropped aren't needed for this.

**Fix.** Bulk reads have [a budget](../read-budget.md), and a page is fetched in pieces. A window sets their size by how long they queue, since any fixed size would only move the rate at which elections begin.

**Test.** `SlowLinkTest.readersOfTheJournalCauseNoElection`.
