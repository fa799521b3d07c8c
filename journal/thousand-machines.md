# 1,000 machines

**Problem.** On 992 machines 0.2.2 accepted 93% to 95% of the sale, its audit never finished, four idle nodes used over 80% of their core, and ten
ledger shards stayed without a leader. [Relays](packets.md), [bounded costs](growth.md), [back-off](retries.md) and
[a shared audit](shared-audit.md) were built against that in simulation. This is the one run that checks them.

**Method.** 63900ae on 970 one-core machines in ten zones, with three replicas, so 1,940 checkout shards and 48 ledger shards. Fifteen
machines of four cores ran gateways, and fifteen the load, each with its own fifteenth of the nodes. The sale rose to 25,000 a second
in 30 s. One zone of 97 nodes lost power at 157 s. The rate was 2,000 from 197 to 420 s, and 25,000 again to 460 s.
A rehearsal on 201 machines came first. [The figures of 0.3.0](figures-0.3.0.md#1000-machines) have the results.

## What failed: the first 100 seconds

776 of 5.9 million checkouts took over 60 s, and the slowest 91. Those that the report names were all submitted in the first 44 s. No other promise broke.

| Seconds | What the logs show |
| --- | --- |
| 0 to 70 | Submits took up to 15 s at p99. Nodes gave up their leaders for a slow CPU 11 to 21 times a second. Their reactors waited 86 ms at the median and up to 1.7 s |
| 10 to 110 | New leaders refused up to 3,800 reads a second of checkouts that they had inherited, while they waited for the ledger |
| Later, at the full rate | Nodes still gave up their leaders 5 to 10 times a second, against one in 5 s at 2,000 a second |

The likely cause has three parts, which one run can't separate. Every node is cold, and on 201 machines the compiler took 40% of a node's CPU. While the
rate is low a node doesn't relay, so it dials hundreds of peers, and on these machines a first packet to a peer can take seconds. And a node that
is held up by either looks [slower than its peers](slow-nodes.md), so its leaders move to nodes that are just as cold.

On 201 machines the same rule moved the leaders of 82 nodes in a minute. Most of those had more time stolen by their hosts than the median node, and nothing was late.

## What to try next

None of this was built, since it can't be checked on fewer machines.

- Relay at any rate once a cluster has several hundred nodes. The cost there is connections, not packets.
- Count a node's own compiler as its work, so that a cold node isn't a slow one.
- Cap how many nodes of a cluster may be impaired at once.

## Wrong guess

The simulation and the rehearsal both passed, and I expected only longer times. The simulation gives a connection no cost and has no compiler.
