# Retries between nodes

**Problem.** Retries kept an overload going after its cause had ended. With 100 checkout shards and 1 ms added to each
request, one stall of 6 s turned 170 requests a second into 1,900 to 4,800, and the ledger stayed leaderless. Three
things fed each other:

- A call that met "not the leader" was sent again at every 20 ms sweep, up to 200 times.
- One late call moved the node's guess of the leader, which sent *every* open call to a follower and back again.
- Heartbeats and votes queued behind those copies, so the shard lost its leader, which made more copies.

| Option | Outcome |
| --- | --- |
| A longer election timeout | Tried by hand before this work; it didn't end the overload |
| Back-off for each call | Not built: the load still grows with the number of waiting calls, and each new call starts afresh |
| **A circuit breaker for each lane and shard, with one probe** | Chosen. The load on a shard that doesn't answer no longer depends on how many calls wait |
| A letter made for probing | Not built: 0.2 nodes couldn't answer it. The newest waiting call serves, and has likely never been sent |
| A second connection for consensus | Not built: it doubles packets, and the queue was in the lane, not in the socket |
| **Requests in slices of 5 ms, other letters at once** | Chosen. Without a backlog a request is still delivered in the task that brought it |

Lateness alone repeats no call now. As in TCP, the sign of a loss is that a later call has been answered. A pause is a
quarter of the outage so far, up to 2 s, so probing adds at most a quarter to a failover. The outbox backs off alike,
with one batch in flight until one gets through. A request that has waited 2 s in a lane is refused, so that the lane
doesn't spend itself on calls whose senders have given up.

**Measured** with `scripts/simulate.sh overload --seeds 10`: 12 nodes, 50 to 100 checkout shards, and 0.5 to 2 ms of CPU a
request. The ledger got 148 requests a second when calm and 214 at the peak, as means over the seeds.

| Planted | Found at seed | How it showed |
| --- | --- | --- |
| No breaker, and every late call repeated | 3 | 119 requests a second became 384 |
| No slices | 7 | a backlog of requests caused an election |

The two were planted one at a time, so the endless overload of 0.2.2 itself wasn't replayed in the simulation.

**A side effect.** Different timing made a test see a node fail `/readyz` for one millisecond, in the middle of a
hand-over. That had always been possible. Readiness no longer depends on any one shard's leader.
