# Restoring from the archive

**Problem.** A backup's restore takes eight steps, needs every client to send its requests again, and still has faults that [are proved to have no fix](bugs/restore-charges-a-rejected-order.md).
[The gate](archive-gate.md) puts everything that leaves a shard into a store first. What was left to decide was how to turn that store into a cluster, once, beside nodes that may still run.

## From objects to folders

A restore replays each shard offline, through the real state machines, and leaves it in a backup's form. From there on both kinds of restore are the same code (`NodeFolders`, `Refounding`).
Nothing of [the recovery](recovery.md) runs: open calls are inherited as by a new leader.

| Question | Options | Chosen because |
| --- | --- | --- |
| What keeps a standby quiet? | The recovery's first stage; a wrapper that freezes the leader; **no lease** | The first stage starts look-ups of every open checkout, and the lost cluster may itself have been in a stage. Gateway calls, timeouts, releases and runs all ask for the lease already |
| When is the old cluster sealed? | First, replaying during the wait; **after a first replay** | A wrong key or a damaged object would stop a running cluster for nothing. It costs 15 s that could have overlapped |
| Who may be promoted? | Whoever wrote the seal; **the first to write `successor`** | A take-over that fails after its seal must be repeatable, and then two sets of folders exist |
| When does the new archive begin? | At the promotion; **at the first start** | Otherwise one shard could confirm payments before another had a base, and neither archive would be whole. `promote` waits for every base |
| Old history | Upload it again; share one prefix; **refer to the predecessor's** | An hour of the sale is 250 GB. A fenced node may still finish a segment beyond the cut, so a prefix can't be shared. One empty segment for each shard stands for the old ones, and the uploader needs no change |
| A second run | Cache the objects; **keep the replayed state** | A cache would hold the history twice, and build the index each time |

Each object has a key of its own, derived from a random salt and its name. One key with random nonces is good for 2³² objects, which three nodes that write every 5 ms reach in 83 days.

## A drill of a running cluster

At any one moment the store has *dropped ≤ posted ≤ made* for each outbox and ledger. But it can't be read at one moment, and no order of reading gives both halves: the first needs the outbox read earlier, and the second later.
A backup holds the outboxes meanwhile, which a drill mustn't. So it reads everything, then the ledgers on, and then the checkout shards on, and in that last pass posts each entry itself before the outbox can drop it.

The first version fetched a window of log objects at once, but waited for each late one in turn, 2 s apiece. With 10% of the store's calls failing, a simulated drill read more slowly than the cluster wrote, and each pass
was longer than the last. Repeating the late ones together wasn't enough: one drill still hadn't ended after 160 simulated seconds. [The cure](bugs/drill-falls-behind.md) was to settle where each pass ends before any is read. A take-over skips these passes.

## Telling a missing object from the end

There is no manifest, and uploads overlap, so a gap at the end of a log is normal. Each log object therefore says what its node had counted as stored, and a replay that falls short of that fails.
That was thought to be enough. A model-run test then deleted the whole `log` folder, and got a restore of the first bases with exit status 0; the newest placements could go unnoticed too.
Now an object of the log is stored before each base, and one after each placement names it. That adds a small write to a change of leaders, and an idle cluster writes its bases again every five minutes.
The loss of a log's last objects shows by [its head](bugs/archive-tail-loss-is-unseen.md).

## Old disks

| Option | Outcome |
| --- | --- |
| A new leader halts if a base is beyond its log | Not built. It misses copies that are newer than the base. By then the old disks have also elected a leader, so the current replica sets its own copy aside when it returns |
| **The archive's end is one more floor in [the restart rule](restart-rule.md)** | No leader is elected, so nothing forks, and the shard heals when the current replica is heard |
| The same at every start | Not built: a node couldn't rejoin while the store is down. A peer that has reached its floor says so in its report, and then the store isn't asked |

The directory asks for 10 s only. Otherwise a lost store and a restart of all nodes would leave no way to name another.
Two wiped disks beside a current one could go on whenever that one reaches the archive's end. They halt instead, since a lost leader's uploads may still land beyond it.

## Measured

[The table below](#how-long-it-takes) has the times. In those two runs the audit found 12 and 117 orders that had reached the gateway and no node, and nothing else. All 117 had only an authorization, and no client had been shown them.
The audit didn't yet count such holds apart in the first run. They are the price of not gating the first authorization.

The suites `take-over`, `take-over-finance` and `take-over-books` replace the cluster once or twice in a run. `scripts/planted/take-over.sh` has the planted bugs.

### How long it takes

Each row is one run of `scripts/drill.sh take-over RATE`, which kills and wipes three nodes during the sale. They had two cores each, the command had eight, and the archive was a folder on the same disk of a busy machine.

| Checkouts, about | History | First replay | Seal, rest of the replay, folders | Nodes start | From the kill to the promotion |
| --- | --- | --- | --- | --- | --- |
| 70,000 (`RAMP_S=15 WARM_S=30`, rate 3000) | 32 MB | 4 s | 16 s | 8 s | 30 s |
| 1 million (`RAMP_S=20 WARM_S=150`, rate 7000) | 532 MB | 34 s | 22 s | 14 s | 75 s |

Add the promotion's reading of the feeds, which these runs lack. It took 13 s in one run at rate 3000 with a bucket, of 42 s in all.

The replay is of the log since the last bases, so of about five minutes at most. It holds every shard's open work and balances at once, and may take 60% of the machine's memory for that. Fetching the history, copying it and indexing it grow with its length; a warm standby saves the fetching.

### Two million checkouts, and the clients' backlog

```sh
WORKLOAD=workloads/marketplace.json BUCKET=URL RAMP_S=20 WARM_S=320 OUTAGE_S=130 CORES=3 scripts/drill.sh take-over 7000
```

The three nodes had 9 cores of a busy machine. The gateway and the load generator had 7, and the bucket was SeaweedFS on loopback. Each run lost its nodes with 2.17 million checkouts and 4.4 GB of history.

| Build | Folders restored, s after the kill | Promoted | Generator's own lag at p99 | Audit | The time that all 32 CPUs waited for the host |
| --- | --- | --- | --- | --- | --- |
| Shortly before 338e1162 | 71 | 98 | Over 20 s | Cut short | Not noted |
| 338e1162 | 73 | 99 | 30 s | **Failed:** 175,091 calls about marketplace orders were given up as overdue | 344 s |
| 56b3b39a | 72 | 96 | 0.15 s | Only 238 holds of orders that no node has | 323 s |

**A wrong guess: that the new nodes were slow because they were cold.** In the second run each refused 62,000 calls a second as "at its capacity", while its reactors were half idle.
A marketplace order's calls are repeated each second until they succeed, so the outage had piled them up. That saturated the generator's two threads, which then sent in bursts, and [admission](admission.md) took each burst for overload.
Both were changed before the third run, so we don't know how much each gave. Admission now ends an overload once its queue has slack, and the drill gives the generator half of its cores. The workload and the deadlines are the same.

The failed audit also reported 50,120 lost orders, 194,725 wrong states and 79 legs with funds left pending. The examples that we read fit clients that had given up, and none recurred once no client did.
An order that had only ever been refused counted as lost when its last read got 404. That was the audit's own fault, and is fixed.
That run's findings weren't kept. So the same build was run again, with its audit patched to write down every finding, and with each order read once more at the end.
It had four overloaded cores, and `RAMP_S=15 WARM_S=30 OUTAGE_S=60` at rate 1500. It failed in the same four ways, and **each finding but the lateness is of an order whose client had given up:**

| Finding | Count | What each one was |
| --- | --- | --- |
| Late | 20,831 | 20,827 orders that were given up, and four checkouts that ended late |
| Lost | 12,055 | An order that no answer had ever shown as saved. All 8,355 given-up orders that had been shown were there |
| Wrong state | 21,906 | The state that the plan expected after calls which were never made or were refused. The orders were still `authorized` or `requires_action`, and each pending leg had no capture at the gateway |
| Wrong state | 4 | A refund that succeeded after its client's last look. The cluster showed it, as the gateway did |
| Funds left pending | 252 | A leg that becomes payable on its client's release, in an order that was given up |

So that repeat lost nothing. Its fault was [the backlog](bugs/take-over-backlog-refuses-sales.md).

With the first authorization gated, one run at rate 1000 on those cores (`RAMP_S=15 WARM_S=30 OUTAGE_S=90`) passed with one `promote` and an audit that found nothing.

**The backlog still takes long.** In the third run the refusals ended about 85 s after the promotion, some 10 s before the first calls would have been overdue. In the first minute only 10 to 18% of new checkouts were accepted.
In a shorter run with the same outage, each node refused 105,000 calls a second and took 4,900 captures of legs, with its reactors 75% busy. Captures and new orders are refused alike, although each order brings about four more captures.
Letting captures go first [only refused more sales](bugs/take-over-backlog-refuses-sales.md).

A promotion waits for the feeds, which a faulty gateway serves slowly: under this workload's faults, reconciliation was up to 107 s behind. In one short run that was promoted during them, `promote` gave up after about 20 s and asked to be run again. It now waits for as long as they make progress.
