# A connector for Stripe

## The problem

No provider speaks the gateway protocol. An outside adapter for Stripe would need durable state for the feed's numbering
and the sellers' accounts, and so a database of its own in front of a replicated cluster.

## Where the seam is

| Option | What it takes |
| --- | --- |
| Implement `Gateway` and `Settlements` | Two interfaces, but also a second path for each of the eight classes that ask a gateway directly: the account's binding, the clock's witness, `init`'s search, the list of holds and others |
| Serve the protocol inside the node | One `Endpoint`, and one more JSON text in each direction for each call |

We chose the second, without building the first. `BuiltInAdapter` parses the protocol once for every provider, and a
`Connector` has six calls. A connector's answers meet the same fingerprints and proofs as an adapter's. The simulation
watches that inner protocol, so five existing suites run through the connector with their own checks.

Adyen would need one thing more: a callback that is committed before it is acknowledged. `Connector.subjectOf` is where
it would enter.

## The calls

| Rule | Why |
| --- | --- |
| Create an intent, and then confirm it | A stored 500 that is completed late then makes an intent that nobody confirms |
| Go to the next key only after a replayed 500 | A first 500 may be a proxy's, with nothing stored |
| Cancel before declining a capture | A held-up copy could capture afterwards |
| Send a refused refund or transfer again | Only `Idempotent-Replayed` shows that the key has stored the refusal. Otherwise a held-up copy could pay once funds have come in |
| A pending refund with a balance transaction has succeeded | Its row is in the feed by then, and a failure gets its own row |
| The currency travels in a header | Captures and refunds need it for ISK, UGX and MGA, and a new field would change the body of calls that are open in an upgrade |

## The log of transactions

Stripe's list is newest first and has no sequence, and a transaction can show up late. The log numbers them as they are
found. One reader stays a second or two behind the present. Four more go over the same times after 6 s, 90 s, 15 minutes
and 25 hours. Release 0.8 [added four more](bugs/row-after-the-last-sweep-is-missed.md).

It lives on the first checkout shard. Every shard keeps a position in it, so a backup must copy it last, and the ledger
must be copied before the checkouts.

Our wrong guess was that the log could be an ordinary part. After all nodes restart, a shard answers nothing until it has
compared itself with the feed, and the feed was now inside a shard. 3 of the first 8 seeds hung. Reads of the log now
pass that check, which is safe because the log states up to when it is whole, and reads on from there.

An idle cluster reads every ten minutes. After money has moved, the pause is an eighth of the quiet time. In 50 simulated hours
after one sale it made 464 reads, 196 of them in the last 24 hours. That is 6,076 in 31 days, where Stripe allows 10,000.

A restarted shard waits until the log has reached the present, so the log's pace matters. At 2,000 sales a second, a
second is 20 pages in a row. The first reader read only the 16 oldest windows, and finished ones kept their places behind
a slow one: it was seen with 17 windows and about three requests under way. Now 32 unfinished windows are read at once,
and the sweeps yield while it is behind. Its best three seconds of catching up went from 184 pages to 407, in one run each
on a crowded machine. The two changes weren't measured apart.

[Late rows and wrong dates](late-rows-and-wrong-dates.md) has what was changed in release 0.8.

## Payouts of pending money

A sale's money is pending at Stripe for days, and a transfer of it is refused.

| Option | Outcome. Only the last was built |
| --- | --- |
| The connector holds the transfer back | A leader that inherits a call of over twelve hours can't send its key, so each restart would leave every waiting payout to an operator |
| Each refusal ends the key, and a new one follows hours later | It is safe, but thousands of payouts would be stuck for days, block their sellers' destinations, and be refused again and again |
| The run starts only what the available balance covers | No call is open while it waits, and no stored format changes |

The ledger shards take turns, since each would otherwise count on the same money. A run goes on regardless once nothing is
pending, so that it ends with declines and doesn't wait for good. A single payout still fails at once.

## The fake, the recordings and the schemas

The fake sits on the simulator's book, so the weather and the audits serve it unchanged. It kept every stored answer as
text, and filled its 3 GB heap within 300,000 checkouts. It now compresses each against the endpoint's first.

These checks were model-run, with scripts that aren't in the repository, on 117 recorded exchanges of Stripe's sandboxes.

| Check | Result |
| --- | --- |
| The recordings against the fake, by status, error, state, amounts and replay headers | 67 of 68 agreed, with parameters that the fake lacks left out and test cards put in. The other lists transfers from before its recording. 49 were skipped: 38 for older objects, 6 of connected accounts, and 5 calls that we never make |
| The recorded answers against the connector | Each kind gave the expected outcome or next request. All 35 balance transactions became rows that add up to their net |
| 2,931 requests from the simulation against Stripe's schemas | All were valid. They had 19 forms, and lacked the two that list holds |

## Workloads

The first runs of `faults.json` and `marketplace.json` failed their audits. We guessed at stored 500s with no operator,
which was right, but didn't see why `meaning`, `entries` and `overdraft` broke too.

- `meaning` and `entries` judge an order as it should end, and a pending refund has a reservation with no end.
- `overdraft` was the load generator's own doing. With one capture it follows up an order's other legs only after the last
  leg's refund has ended, so it never released their funds. A run with the operator switched off showed it.

So the product was right, and the audit is unchanged. The load generator now has an operator, who fails a call only once
the fake's staff have confirmed that it stored a 500 and made nothing. The audit also matches each fee with its entry,
and demands a reconciliation with no break.

All runs had the fake's fees, three nodes, and 16 CPUs that other work kept at a load of 40 to 120.

| File | Checkouts a second | Result |
| --- | --- | --- |
| `marketplace.json --stripe` | 10 | Passed. The operator failed 6 calls |
| `faults.json --stripe` | 10 | Passed. The operator failed 1 |
| `brownout.json --stripe` | 10 | Passed, with 69% completed during the brownout |
| `marketplace.json --stripe`, before the operator | 15 | It accepted 91% where 95% is due. That is 21 new intents a second, and repeats take it over Stripe's 25 |
| `faults.json --stripe-unlimited`, twice, before the log was sped up | 2,000 | Failed. Only `in_time` broke, 2,972 and 6,826 times, since the log took about 45 s to catch up after all nodes were killed. It accepted 72% and 65% in the first window |
| `marketplace.json --stripe-unlimited` | 2,000 | Failed, and proves little: the load generator fell 90 s behind its own schedule, and gave up on orders. `once`, `durable` and `totals` held, and no break was open |
| `brownout.json --stripe-unlimited` | 2,000 | Failed. Only `in_time` broke, 6,320 times. It completed 36% during the brownout, where 45% is due. 83 calls were still in doubt at the end, and had ended by themselves half a minute later. We guess that they waited for the log, and didn't trace it |

In a simulation of 50 hours with no break, Stripe completed a refund's and a payout's stored 500 after 49 hours, and each
moved once. `QuietStripeTest` repeats that over three days, with the nodes down for most of them. The two calls cost
8,200 reads while they waited, 5,200 of them in the first ten hours, so a small account shouldn't leave one unsettled.

## What is left

- Unchecked guesses: that a replayed 500 has its header, and that a refusal of a missing destination is stored.
  `check-stripe` shows the second.
- If the log's shard goes back to an older disk than another shard, late rows may be numbered differently the second
  time. That should show as breaks, and has no test.
- Only the node's log says that a run waits for pending money.

## At 2,000 a second

All three workloads first failed with `--stripe-unlimited --base 2000`. No money moved wrongly in any run. We traced five causes.

| Symptom | Cause | Fix | What it gained |
| --- | --- | --- | --- |
| Canceled orders stayed `compensating`, and reconciliation never came to rest | [A second card's void was never sent again](bugs/second-cards-void-is-never-sent-again.md) | In the connector and in `CallSafety` | None is left |
| The brownout missed both p99 limits | The load's operator paged through 20,000 stuck checkouts every two seconds to find the few that needed it. Each page looks at every open call, and that was 55% of a node's samples | The lists take `cause=needs_operator` | The p99 of reads fell from 3,803 ms to 56, on other CPUs |
| Refunds missed the minute after all nodes restarted, and the brownout's books were late | The log was far behind, since a lost page cost a timeout that doubled | `PageReads` sends a copy once a page takes twice the usual time | In the simulation of `BusyLogTest`, over 200 s, the worst lag fell from 27 s to 13, and in a brownout from 130 s to 56 |
| The same refunds | After the log's burst, the probes for the feed's end strode ahead of a feed that had nearly stopped | A stride that another such round won't reach starts again at 0. The runs below restarted every stride that wasn't yet reached, and `FeedReaderTest` then showed that this delays a steady sale's shards | The shards answered 1 s after the log had caught up, and before that 5 to 7 s after |
| Everything, on busy CPUs | The fake's event loops waited for its one lock for 73 of 120 thread-seconds, and the nodes saw an outage | It writes, packs and signs outside the lock | Not measured alone |

The log's sweeps also got 12 lanes in place of 32. They had read 450 pages a second just as the restarted shards resumed.
That change wasn't measured alone, and has no test of its own.

The refunds are late because of a chain. One that was under way in the crash must be sent again to learn that its key has
stored a 500. The operator's word then outwaits that copy for 32 s. So the shards must answer within 27 s of the heal, and
they first compare themselves with the log.

| Tried or weighed | Outcome |
| --- | --- |
| Four crowded seconds to a lane | The brownout's worst lag was 60 s with it and 56 without, so it was dropped |
| Doubling the pauses after four copies, in place of six | 68 s against 60 |
| Not outwaiting a copy that got the stored error | It would save the 32 s. But an error names no call and may be another's, so one wrong answer could then pay twice. Not built |

Our first guess was that the refunds waited for an operator who never came. The operator had spoken within two seconds.

### The runs

For release 0.7 we wanted three passes of three for each workload, and **didn't get them**. These are all the runs at d7bcafe5, its last code.

| Workload | Beside it | Result | All final after |
| --- | --- | --- | --- |
| `faults.json` | A brownout | Passed | 49.6 s |
| `brownout.json`, with lines that print the rate | The other two | Passed. Submit p99 54 ms, read p99 57 ms | 42.3 s |
| `marketplace.json` | A brownout | Failed: one refund was late | 61.1 s |
| `marketplace.json` | Nothing | Passed | 59.5 s |
| `marketplace.json` | Nothing | Failed: two refunds were late | 61.7 s |
| `marketplace.json` | Nothing | Passed | 55.1 s |

They had 16 CPUs, unpinned, of a host at a load of 35 to 170. A workload needs about ten. We set
`TPAY_JAVA_OPTS="-Xmx12g -XX:ActiveProcessorCount=4"` and `TPAY_NODE_JAVA_OPTS=-XX:ActiveProcessorCount=2`.
The two misses fit [the chain above](bugs/stored-error-refund-misses-the-minute.md), but we didn't trace these refunds themselves.

Each workload also passed once with `--stripe --base 10`: the brownout at 53321daa, and the others at d7bcafe5.

These runs came before. `once` held in each that finished. We stopped four more, which had too few CPUs, and one at `--base 10`.

| Workload | Code | CPUs | Result |
| --- | --- | --- | --- |
| `faults.json` | 801a0d04 | 8 | Failed: 7 late |
| `faults.json` | Some fixes | 8 | Failed on the fake's lock: 307 late, `clearing`, 68% accepted |
| `faults.json` | Some fixes, with print lines | 10 | Passed, in 56.6 s |
| `faults.json` | All fixes, with print lines | 16, shared | Passed, in 50.0 s |
| `marketplace.json` | 801a0d04 | 8 | Failed several promises, overloaded |
| `marketplace.json`, at `--base 300` | For tracing | Shared | Failed |
| `marketplace.json` | Some fixes | 10 | Failed, with the fake saturated: 158 late |
| `marketplace.json` | All fixes, with print lines | 16, shared | Passed, in 54.4 s |
| `brownout.json` | Before the fixes | 8 | Failed: 6,877 late, read p99 3,803 ms |
| `brownout.json` | All fixes, with print lines | 16, shared | Failed: one refund took 65.3 s, and the cluster stalled |

**That stall is untraced.** From 234 s to about 365 s, the cluster accepted almost nothing, but for a flood about every 37 s.
The gateway's budget seemed to stay low. It began as the neighbouring run started its audit. It didn't come back in the next
brownout, in two simulations, or in a shorter run at 400 a second.

### The runs of release 0.8

Each workload passed three times of three at 8cece364d, with `--stripe-unlimited --base 2000`. They ran on an otherwise idle 32-vCPU EPYC. The
brownout had 16 CPUs, and the other two had the other 16 in turn. The JVM options were those above, with `-Xmx2200m` for the nodes.

| Workload | All final after | Cores used | Other figures |
| --- | --- | --- | --- |
| `faults.json` | 24.7, 18.3 and 20.0 s | 7.3 to 7.8 | Every window accepted all. The operator failed 420 to 436 calls |
| `marketplace.json` | 23.2, 25.5 and 24.8 s | 8.7 to 8.9 | Likewise, with 1,365 to 1,377 calls |
| `brownout.json` | 42.5, 40.2 and 41.6 s | 4.9 to 5.3 | 71% completed during it. Submit p99 26 to 31 ms, read p99 28 to 32 ms |

The CPUs waited 642, 8 and 36 s for their host in the three rounds. [The end of the operator's wait](bugs/stored-error-refund-misses-the-minute.md)
is what should have moved the first two, though it wasn't measured alone. The stall didn't come back. Its [likely cause](bugs/brief-refusals-stop-all-payments.md)
is fixed, but the one run that showed it was never traced.

These are all the other runs, each of `marketplace.json`. None passed.

| Code | Rate and CPUs | Result |
| --- | --- | --- |
| fb25bd036, twice side by side, with 479 s of waiting for the host | 2,000 on 16 each | 119 and 117 were late, and some hadn't ended by the audit. `meaning` broke 32 and 37 times, and they accepted 85% and 90%. We kept only their summaries, and didn't trace them |
| fb25bd036 | 2,000 on 5, of a busy host | Overloaded from its first second. It accepted 24% to 42%, and refused legs' captures for over a minute. `once`, `durable` and `clearing` held |
| 80eb2de5d, with the first fix of that wait | 600 on 5, of which it used 4.6 | 22 were up to 3.7 s late, which led to the second fix. `overdraft` broke twice, both for an order with a late refund |
