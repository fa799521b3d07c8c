# Which gateway pays a payout

**Problem.** A payout went to the gateway that its seller hashed to, [whether or not that had any money](bugs/payout-is-drawn-on-an-empty-gateway.md).
The options below were reasoned about. Only the chosen one was built.

## What a gateway has

| Option | Verdict |
| --- | --- |
| The sums of its feed, which reconciliation has | They cover all history, but lag. A run at full pace would spend the same money for seconds |
| A balance for each seller and gateway | Exact, but it widens the rows of 1.5 million accounts, and a seller's money is spread by the hash anyway |
| Each ledger shard's own slice of clearing, by gateway | No coordination. But bank transfers are all on one shard, and one seller's balance may need the money that other shards' sellers brought |
| **The own slice, plus a recent reading of the other shards'** | Chosen. The reading travels in the command, so `apply` stays deterministic |

Entries from before level 0.5 name no gateway, but their checkout or seller hashes to it. So a shard counts its old journal once, 2,000 records in a command, while it counts new entries as they are posted.
A cluster with one gateway counts nothing, and stores no gateway.

## The rule

Among the gateways that have the amount, prefer one where the shard's own slice has it, because no other shard can be spending that. Then prefer the gateway of the seller's latest sale.

Our first idea, the richest gateway, is wrong even when every seller's money is in one place. Let a have 100 at the first gateway, and b and c have 60 and 50 at the second. It pays a from the second and b from the first,
and then neither has c's 50. The latest sale costs a read or a few of the seller's entries, and no state.

If no gateway has the amount, the richest is asked. Failing the payout would be wrong for a provider that lends, or whose top-up isn't in the feed yet. Dividing it would make one payout two operations, with a state for half paid.

## What the choice broke

- **Restores.** A payout was made at most once because a repeat met its old key at the same gateway. A restored cluster has other balances, and may choose another. So it searches every gateway, and a payout is absent only if all say so.
  If one has it, the open payout moves there before anything is sent. A run's payouts were searched for even after `recover --finish`; with several gateways, so are clients'.
- **Reconciliation** took a row's gateway from its reference. A payout's row now keeps the feed that it came from, and so does its break, from which `recover` books it.

## Left open

Admission still judges a new payout by the health of its seller's hash. The late failure of a payout that a restored shard doesn't know yet counts in the balance of that same gateway.
