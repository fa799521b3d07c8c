# Two runs counted on the same money at Stripe (fixed)

A model-run test on real processes found it, with two groups' schedules that were due together. The second run's sellers were declined
with `balance_insufficient`, where they should have waited for pending money.

**Cause.** The shards took turns within one run only. A run's reading of the balance left out other runs' pending payouts, and one
shard could begin the second run while the next was spending the same balance on the first. Runs that started in one commit were
also neither older than the other, so neither left the other's waiting amounts aside.

**Fix.** A reading takes off every other run's pending payouts. A shard begins a run only when no earlier shard has accounts left in
that currency, and no later one is in the middle of its own. Equal times go by the runs' ids. A sweep that has begun waits for no other
run, so there is no cycle. A run that starts just as another shard is about to spend can still cause a few declines.

**Cost.** No further request. Runs in one currency no longer overlap across shards at Stripe, and a shard asks for its turn once a second.

**Test.** `WaitingRunTest.twoRunsDoNotCountOnTheSameMoney`.
