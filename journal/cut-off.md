# A node that is cut off

**Problem.** A node that had lost its peers, but not its clients, stayed ready until its settings' lease ran out after 3 s. Its calls waited 2 s for
a leader, or 4 s for an answer. A third of all shoppers waited with them, though the other nodes had elected new leaders within a second.

## Options

Only the last was built. The others were ruled out by their own constants.

| Option | Why not |
| --- | --- |
| A shorter lease | It bounds how long a revoked key works, and any slow second would turn stored keys away |
| `SettingsLease.seemsCutOff`, which hands leaders over | It needs two rounds of pings, which is up to 1.75 s |
| Refuse whenever a shard has no leader | Every crash would cost refusals, where a call now waits out the election |
| Go by any packet from a peer | A node whose own packets are lost still hears its peers |
| **Go by answers** | Chosen |

## The rule

`CutOffWatch` calls a node cut off once neither a majority nor the directory has answered for 800 ms, and a ping has waited 400 ms. Answers to calls count
like those to pings, so a node in service sits out its peers' pauses of up to 800 ms. An idle one sits out only 400, and has hardly a client to refuse. A stall of its own starts the 400 ms again.

The directory counts because half of a cluster may be dead while the rest serves some shards. Those nodes must not all turn unready.

The router then ends each call whose leader is beyond the cut. It already counted a write's undecided copies, so a write that had left gets 504, and only one that hadn't gets 503.
No format changed, so the rule works during an upgrade.

## Wrong guesses

The suite `cut-off` found these in its first 200 seeds.

- We let calls to the node's own leaders wait, since such a leader steps down after 700 ms. One kept a client for 2.2 s, presumably by the patience that slow commits earn it. The router now asks whether its replicas answer.
- We took a peer that had answered since the first lost ping to be on this side of the cut. One answer that was in flight then kept calls to it waiting.
- A `?wait=` ended only at its next retry, 100 ms too late.

## Measured

`tpay bench workloads/sale-cut-off.json --base 7000` ran on three nodes of four cores, with the two builds in turn. Each build used a load generator that could found its cluster, and
both generators probe `/readyz` and repeat a refusal after 1 to 3 s. Every audit was clean, and every checkout was accepted in the end.

| Measure | 0.6.0 | With the rule |
| --- | --- | --- |
| Added p99 of checkouts that began 2 to 30 s into the cut, ms | 2,234; 2,124; 2,363 | 41; 55; 45 |
| The slowest write, ms | 2,821; 2,786; 2,807 | 895; 964; 851 |
| Refused from the cut to the run's end | 2.8%; 2.8%; 2.8% | 0.49%; 0.48%; 0.54% |
| Writes that got 504 | 441; 449; 459 | 442; 453; 440 |
| Time stolen from the 16 CPUs by the host, s | 68; 18; 151 | 1; 37; 31 |

Checkouts that begin in the first second still add 2 to 4 s, nearly all of it the client's pause before its repeat.

On a machine with a load of about 42 on 16 CPUs, six cuts failed `/readyz` after 748 to 869 ms. There, 40 s of light traffic and a crash of each node raised no alarm.
