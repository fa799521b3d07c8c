# won-dispute-before-its-chargeback

**Found by** a model-run test of leads from reading the code.

**How it showed.** A win's row came 15 s before its chargeback's. It became a break, and the seller bore the chargeback.

**Cause.** That of [won-dispute-overtaken-is-never-booked](won-dispute-overtaken-is-never-booked.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `FactsInAnyOrderTest`.
