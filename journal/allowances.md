# Allowances: paying from several gateways without taking turns

**Problem.** In 0.6.0 a run that chose between two gateways made about 50 payouts a second with nodes 100 ms apart, where one that named
its gateway made 500. To keep two shards off the same money, [they took turns](payout-gateway.md#shards-that-pay-at-once), and each step
queued at the home shard and read all others. Safety rested on places that lapse after 1.5 s.

| Option | Verdict |
| --- | --- |
| Keep the queue, and let shards go side by side while every gateway has plenty | A run that pays everyone ends with nothing to spare, so its end would crawl. It keeps the clocks. Not built |
| Each shard pushes its loans through an outbox | It needs a courier on every leader, and says nothing of who should lend. Not built |
| **Escrow with running totals, arranged by whoever wants to pay** | Chosen |

**The design.** A shard's allowance is its own slice of a gateway's funds, plus what it has borrowed, less what it has lent (`Loans`). `apply`
starts a payout only from the allowance. A lender commits first, and both sides keep totals that only grow, so any node may repeat any step.
A loan whose arranger died shows in the next survey as a difference of two totals, and is delivered then.

The survey of the other shards (`FundsSurvey`) is still read, for two things that no allowance can tell: whether any one gateway has the
amount, and what other shards have overdrawn. A run reads it five times a second in the background. A stale one can make a step try the wrong
gateway and stop, but can't make two shards spend the same money.

- **Overdrafts.** A bank transfer, a fee or a refund can take one shard's allowance below zero. A spender leaves that much of its own untouched,
  and a borrower first has the richest shards make up for it.
- **Bulk.** A lender gives up to half of what it has, so a run borrows a few times, and not for each seller.
- **Two shards that are short** can swap their last money for ever. Each pauses at random first.
- **Restores.** A backup may have a borrower's side of a loan and not the lender's. Loans carry their cluster's id, and a survey clears those of another.

**A wrong guess.** A single payout first borrowed before anything had looked at the seller's balance. One that then failed had moved
money between shards for nothing, and later payouts went to gateways where their sellers had never sold. Four of 14 seeds of `two-gateways` found it.

**What stays.** `PayoutQueue`, `FundsDesk`, `FundsTicket` and `RunFunds` serve a cluster that is being upgraded, while it is below level 7. They
can go once the floor is 7. A single payout still needs every ledger shard to answer.

**Measured.** Three real nodes 100 ms apart shared 6 cores of an AMD EPYC, and a run paid 3,000 sellers from two gateways that both had plenty. In three runs each, in turn,
0.6.0 made 53, 52 and 51 payouts a second. With allowances (43fedfcf) the run took 5.4, 5.0 and 5.2 s, which is 555 to 600 a second, its slow start included.
A run that must borrow often wasn't timed.

**Test.** `AllowanceTest`, `RunPaceTest`, `GatewayFundsTest`, and the suite `contested-funds` with its planted bugs in `payouts.sh`.
