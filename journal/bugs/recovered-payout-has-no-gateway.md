# recovered-payout-has-no-gateway

**Found by** a model-run test on real processes, which compared the ledger's summary with each gateway's record after a restore.

**How it showed.** In a cluster that was founded with two gateways, the summary listed 7,935 of one gateway's 401,483 in payouts in a row with no `gateway`. The totals were right.

**Cause.** A lost payout is booked from its row in the feed. A row named its gateway only if that wasn't the one that its seller hashes to, and the summary's sums know only named gateways.

**Fix.** A payout's row always names its gateway, where gateways are told apart.

**Test.** `PayoutGatewayTest.oneThatIsBookedFromItsRowCountsForItsGatewayInTheSummary`.
