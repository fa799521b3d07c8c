# payout-repeated-only-after-326-s

**Found by** the release check of 0.5.0, in a brownout with node faults at 500 checkouts a second.

**How it showed.** One payout's lost request was repeated only after 326 s. It ended 60.2 s after the gateway was well.

**Cause.** A payout was repeated only within 10 s of a witness for its absence. A ledger shard with few payouts has only the feed's end, which takes several requests in a row to confirm. In a brownout it is nearly always older than that by then.
With that workload's weather in the simulation, 9 of 12 lost payouts weren't repeated within 300 s. [Another guess](inherited-lost-payouts-wait-with-polls.md) was a bug of its own.

**Fix.** A witness from after the time by which every copy must have run stays true, so it needn't be fresh. The search still must. The same 12 were repeated after 5 to 116 s. In 12 runs with an earlier heal, each ended within 26 s of it.

Letting fresh captures vouch for payouts wasn't built: at an adapter whose search lags only for payouts, and which drops keys, it would pay twice.

**Cost.** A copy that runs later than its bound can be missed by such a witness. That pays twice only if the search also misses it, and its key is dropped.

**Test.** `BrownoutReplayTest`.
