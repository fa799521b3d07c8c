# The journal

Each entry is one decision: the problem, the options with their numbers, the choice, and what failed. An entry tells of the
code of its day. [The manual](../docs/README.md) describes the present, and [Architecture](../docs/internals/architecture.md) is the place to start.

## Money

| Subject | Entries |
| --- | --- |
| A checkout | [Saga, outbox and ledger](saga-outbox-ledger.md), [three commits](overlapped-commits.md), [parked holds](parked-holds.md), [per-leg capture](per-leg-capture.md), [3-D Secure](three-d-secure.md), [search](search.md), [the forms of its records](record-forms.md), [funded legs](funded-legs.md), [one capture for an order](one-capture.md), [another card](payment-attempts.md) |
| The gateway | [Unknown outcomes](unknown-outcomes.md), [broken bounds](gateway-bounds.md), [proofs after a crash](proofs-after-a-crash.md), [its capacity](gateway-capacity.md), [its budget](gateway-budget.md), [its identity](gateway-identity.md), [adapters](adapters.md), [the states of a call](call-states.md), [closing a key](closed-keys.md), [a payout's gateway](payout-gateway.md), [failing over](gateway-failover.md), [inherited calls](inherited-calls.md), [no new key for a payout](no-new-keys.md), [a stated account](stated-account.md), [late answers](late-answers.md), [allowances](allowances.md), [fair lanes](fair-lanes.md), [the Stripe connector](stripe-connector.md), [a reading of it](stripe-review.md), [what a search may omit](what-a-search-may-omit.md), [late rows and wrong dates](late-rows-and-wrong-dates.md) |
| The ledger | [Pro rata](pro-rata.md), [pending funds](pending-funds.md), [payout runs](payout-runs.md), [closed periods](closed-periods.md), [the hash chain](hash-chain.md), [a seller's entries](seller-index.md), [exports](journal-export.md), [accounts on disk](accounts-on-disk.md), [the sums of a period](quarter-hours.md), [the audit log](audit-log.md), [records that can be repeated](repeatable-audit.md), [pending funds without keys](plain-legs.md), [seller risk](seller-risk.md), [a leg's effect on a reserve](reserve-stories.md) |
| Afterwards | [Reconciliation](reconciliation.md), [the feed after a failover](feed-reader.md), [its bounds](bounded-reconciliation.md), [the feed's parser](feed-parser.md), [a release's event](release-events.md), [a hold's event](hold-events.md), [chargebacks](clawbacks.md), [webhooks](webhook-delivery.md) |

## The cluster

| Subject | Entries |
| --- | --- |
| Replication | [The library](consensus.md), [fencing](fencing.md), [the restart rule](restart-rule.md), [a dead peer](quorum-marks.md), [five replicas](five-replicas.md), [election timeouts](election-timeouts.md), [overlapped rounds](overlapped-rounds.md), [early elections](early-elections.md), [copied folders](copied-folders.md), [the fault model](fault-model.md), [the time of a restart](restart-time.md) |
| Placement | [Planning](placement.md), [moves](moves.md), [splits](splits.md), [gossip](gossip.md), [busy hand-overs](busy-handover.md), [rolling restarts](rolling-restart.md), [reshaping](reshaping.md), [the loss of a region](regions.md) |
| Health and overload | [Unfit nodes](node-health.md), [slow nodes](slow-nodes.md), [starved machines](starved-machines.md), [the time of day](cluster-clock.md), [admission](admission.md), [retries](retries.md), [a bound for everything](bounds.md), [cheap refusals](cheap-refusals.md), [the budget for reads](read-budget.md), [addresses that change](addresses.md), [a node that is cut off](cut-off.md), [work in slices](slices.md), [memory in bytes](memory-in-bytes.md), [memory for each gateway](memory-for-each-gateway.md), [a simpler limit for a gateway](simpler-limiter.md) |
| Stored data | [Repair](repair.md), [a cluster's own copy](lineage.md), [backup](backup.md), [recovery](recovery.md), [reserves after it](recovered-reserves.md), [upgrades](feature-levels.md), [the oldest peer](upgrade-floor.md), [a shard's parts](shard-parts.md), [the archive's gate](archive-gate.md), [restoring from it](restoring-the-archive.md), [a trailing archive](trailing-archive.md), [evicting old history](tiering.md), [sealed segments](segments.md), [the disk as their cache](segments-as-a-cache.md), [what commands read](what-commands-read.md), [stamped outlines](stamped-outlines.md), [replicas that differ](replicas-that-differ.md), [a restored cluster's history](ancestry.md) |
| Size | [What broke at each size](cluster-sizes.md), [costs that grow](growth.md), [packets](packets.md), [sending to the owner](owner-routing.md), [1,000 machines](thousand-machines.md), [many machines and few ledger leaders](fan-in.md) |
| Access | [Keys and TLS](keys-and-tls.md), [the lease on keys](settings-lease.md), [client and commands](integration.md), [the console](console.md), [its history](overview-history.md), [its numbers with gaps](console-numbers-with-gaps.md), [approvals](approvals.md), [their permits](approval-permits.md) |

## Speed

| Subject | Entries |
| --- | --- |
| Where it stands | [Against the floor](floor.md), [behind the commit](behind-the-commit.md), [separate machines](separate-machines.md), [the figures of 0.8.0](figures-0.8.0.md), [those of 0.7.0](figures-0.7.0.md), [those of 0.5.0 and 0.6.0](figures-0.5.0.md), [those of 0.3.0 and 0.4.0](figures-0.3.0.md), [those of 0.2.2](figures-0.2.2.md), [its CPU](cpu-budget.md), [the baseline](baseline.md), [the closest project](closest-project.md), [the loops on separate machines](loops-on-separate-machines.md), **[the aims of 0.8](speed-0.8.md)**, [the opening on one machine](the-opening.md), **[where the time goes](where-the-time-goes.md)**, [0.7.0 on separate machines](release-on-separate-machines.md) |
| The first four changes | [The collector](collector.md), [log segments](log-segments.md), [batching](batching.md), [thread hops](thread-hops.md) |
| The hot path | [Capacity against 0.4.0](capacity.md), [checkouts as views](checkout-views.md), [calls and rounds](calls-and-rounds.md), [the ledger on bytes](ledger-on-bytes.md), [the fronts' CPU](front-cpu.md), [the shard reactors'](shard-reactors.md), [dialling ahead](dialling-ahead.md), [a real order's cost to a front](front-costs.md), [and to the shards](shard-cpu.md), [how often a front reads](front-reads.md), [sealing once](sealing-once.md) |
| The tail | [Stalls](stalls.md), [open calls](open-calls.md), [callbacks](callbacks.md), [reactors](reactor-count.md), [reactors and shards](reactors-and-shards.md), [the outbox's window](outbox-window.md), [a quiet day](quiet-day.md), [long runs](long-runs.md), [the tick](tick.md), [a sale on small nodes](tail.md), [fronts and the background](fronts-and-background.md), [a burst's gateway hop](burst-gateway-hop.md), [short turns in overload](short-turns.md) |
| The JVM | [Warm-up](warm-up.md), [the rehearsal](rehearsal.md), [inlining](inlining.md), [touching the heap](heap-touch.md) |
| Storage and HTTP | [Commands in the log](commands-in-the-log.md), [the journal's file](journal-file.md), [the indexes' memory](index-memory.md), [HTTP](http.md), [other calls](other-calls.md), [JSON](json.md), [the index of keys](key-index.md), [short records](short-records.md) |

## Testing and reviews

| Subject | Entries |
| --- | --- |
| Tests | [The simulation](simulation.md), [its seeds before 0.7.0](seeds-0.7.md), [checks that can fail](checks-that-can-fail.md), [scripts for Raft's rules](raft-stories.md), [the audit](audit.md), [sharing it](shared-audit.md), [instruments](instruments.md), [the harness](test-harness.md), [steady tests](steady-tests.md), [the independent check](independent-check.md), [drills](failure-drills.md), [power cuts](power-cuts.md), [one machine's limit](whole-machine.md), [tracing](tracing.md), [long sales](rounds-and-padding.md) |
| Reviews | [Of the design](design-review.md), [before the first release](review.md), [names and modules](names-and-modules.md), [the class path and settings](class-path-and-settings.md), [the manual's contradictions](contradictions-of-the-manual.md), [what has no fix](limits-reread.md), [dialogs that go stale](dialogs-that-go-stale.md), the release checks of [0.5](release-check-0.5.md), [0.6](release-check-0.6.md) and [0.7](release-check-0.7.md) |

## Bugs

[`bugs/`](bugs) has a file for each bug of 0.3.0 and since: who found it, how it showed, its cause, its fix and its test. [The known defects](../docs/reference/known-defects.md) list those that are open.

## Reading older entries

Entries from before 0.3 use [older names](names-and-modules.md#older-entries-use-the-old-names), such as *lane* for a reactor. They
were measured on one virtual machine of 32 vCPUs, whose host had other tenants, or in simulation. That says nothing of real networks or power cuts.
Each line is one run, so small differences mean nothing.

| Term | Meaning |
| --- | --- |
| Speed run | `./tpay bench` with `--server-cpus 0-11`, on a workload cut to 45-60 s |
| Drill | `scripts/drill.sh` |
| *Busy*, or *shared* | Other work ran on the machine; for *shared*, it kept the same CPUs full. Otherwise nothing else ran |
| + after a commit | The drill ran beside another, on other CPUs but the same disk |
| Stolen | How long the vCPUs waited for the host during a run. It moved the tail more than most changes did |
| Refusals | Per 100 offered in the worst five seconds, retries included |
