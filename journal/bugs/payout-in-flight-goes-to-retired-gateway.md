# payout-in-flight-goes-to-retired-gateway

**Found by** a model-run test on real processes.

**How it showed.** A payout was held up by a cut link, and started at a gateway 2.6 s after that was retired.

**Cause.** The retired gateways travel in the command, as the asking node knew them.

**Fix.** The shard's leader refuses a new payout whose reading lacks a gateway, or a retirement, that it knows of.

**Test.** `RetirementTest.norDoesAPayoutThatWasOnItsWayStartThere`.
