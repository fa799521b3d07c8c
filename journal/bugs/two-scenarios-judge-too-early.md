# two-scenarios-judge-too-early

**Found by** fresh seeds of two suites. Both faults were in the scenarios, and are **fixed.**

**`lost-orders`,** at 7300025 and 7300018, gave its twelve orders 500 ms to get their holds, and failed before its real check. It refuses every capture, so the nodes rightly slow down, and the last authorizations left later. It now waits for the holds.

**`nodes-1000`,** at 7300000, found that a node called 156 others for one request, where 40 are allowed once all is well. A zone had just come back, and its shards' leaders were still returning.
A shard whose leader isn't where the node thinks is read directly, by design.

| Seconds later | Shards with another leader than the node thought | Nodes called |
| --- | --- | --- |
| 0 | 87 | 156 |
| 1 | 132 | 209 |
| 5 | 88 | 65 |
| 6 | 0 | 20 |

The scenario now counts the calls only after the leaders have returned, and the news has spread. It times the requests both before and after.
