# console-payout-counts-retired-gateway

**Found by** a model-run test of the clients and the console.

**How it showed.** A payout overdrew the only active gateway, and its dialog gave no warning.

**Cause.** The dialog summed the trial balance, which has a retired gateway's money too.

**Fix.** It takes `available` from a run's preview, as the run's dialog does.

**Cost.** That read goes through all sellers' accounts, so the warning comes later in a large ledger.

**Test.** `console/test/remainders.js`.
