# upgraded-summary-misstates-gateways

**Found by** a model-run test on real processes.

**How it showed.** After an upgrade from 0.4 with two gateways, each read `captures: 0`.

**Cause.** The stored sums go by the gateway that an entry names, and payments that began before 0.5 name none.

**Fix.** Such a payment's new entries get their gateway as they are posted. For older ones the summary reads the quarter hours that have any, so no stored sum changes. Those periods take longer to read.

**Test.** `SummaryTest` and `QuarterHoursTest`.
