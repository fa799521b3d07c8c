# Sending calls to their owner

**Problem.** A call that reaches any node is forwarded two times in three on three nodes, and nearly always on more. In the simulation of 201 nodes, clients that knew the owner saved a third of the messages.

| Question | Options | Chosen because |
| --- | --- | --- |
| What a client learns | The whole placement; a header on each answer; **from each node, the ids that it leads** | Nodes don't know the URLs under which clients reach them. A header can't help an id's first call, which is the submit |
| When the Java client asks | On a timer; if told to; **after every 200 calls that a node has served** | It needs no thread and no setting, and a command or a quiet shop never asks |
| A stale answer | A redirect; **forwarding, as for any call** | Nothing new can go wrong. The node that gets the stray calls is soon asked again |
| The load tool's default | **To the owner**; to any node | On six machines it took 22 to 47% off the median. `--balancer` gives the other figures |
| Two nodes claim a shard | The first that said so; **the one whose answer changed last** | A dead node never withdraws its claim, so its successor went unused |

The client may use none of the product's code, so `Owners` states the two hashes of an id again. `OwnersTest` compares it with the placement after splits.

## Measured

These are single runs of `sale.json` at 12,000 a second on three one-core nodes, on a shared machine. The CPUs waited under 0.3 s for the host, and the audits were clean.

| Clients | us a checkout | Saved, p50 in ms | Added p50 / p99, ms |
| --- | --- | --- | --- |
| Ordinary | 243; 227 | 12.6; 11.1 | 38 / 169; 33 / 128 |
| To the owner | 232 | 8.7 | 31 / 134 |

So no saving of CPU shows at this size and rate, and a submit is perhaps 3 ms quicker. The gain should be larger on many machines, where packets are dear. That hasn't been run.
