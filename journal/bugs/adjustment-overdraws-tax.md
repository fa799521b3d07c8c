# adjustment-overdraws-tax

**Found by** a model-run trial of the product as a marketplace would use it.

**How it showed.** An adjustment of 99,999,999 from `platform:tax` to `platform:fees` got 200, and left held tax at -99,996,865. A remittance of as much fails.

**Cause.** An adjustment is posted on its seller's shard, which has only a slice of the tax. Nothing checked it.

**Fix.** The home shard, which decides remittances, now decides these adjustments too (`HeldTax`). It counts the claim, and sends the entry to the seller's shard as a notice, in one commit.
A request says which claims had been delivered before it read the shards. Those that are newer count against it, but they only make it read again: it fails only on what is certain.

| Also considered | Why not |
| --- | --- |
| Read the balance, then post | Two adjustments on different shards, or one and a remittance, take the same tax |
| Claim at home, and let the request post | A crash between the two keeps that tax for ever |
| Let one adjustment be under way at a time | Simpler, but a batch of corrections would go at the pace of the notices |
| Limit the other accounts too | They hold the platform's own money, or a debt that a penalty is meant to make |

**Cost.** Such an adjustment needs every ledger shard, as a remittance does, and gets 503 until every node runs 0.5. Between a restore and its resume nothing checks it, for the reason in
[restore-fails-a-posted-remittance](restore-fails-a-posted-remittance.md).

**Test.** `FinanceTest.anAdjustmentUnderWayDelaysWhoeverWantsTheSameTaxAndFailsNobody`, `RepeatedFinanceTest.anAdjustmentTakesOnlyTaxThatIsHeldUnlessTheLostClusterMadeIt`, and the `finance` suite, in which
both kinds race. Planted: `tax-adjusted-twice`.
