# payout-repeated-only-after-326-s

**Found by** the release check of 0.5.0, in a brownout with node faults at 500 checkouts a second. It is **open**.

**How it showed.** One payout's lost request was repeated only after 326 s. It ended 60.2 s after the gateway was well.

**Cause.** That run hasn't been traced. There are two guesses.

| Guess | State |
| --- | --- |
| A new leader [took it to be with the bank](inherited-lost-payouts-wait-with-polls.md) | Fixed |
| A payout is repeated only within 10 s of a witness for its absence. A ledger shard with few payouts has only the settlement feed, which a brownout keeps from being read to its end | Open |

Letting fresh captures vouch for payouts would end the second. It wasn't built: at an adapter whose search lags only for payouts, and which drops keys, it would pay twice where the feed now prevents that.

**Test.** None shows it yet.
