# checked-adapter-cannot-read-payouts

**Found by** a model-run test of the connectors.

**How it showed.** An adapter answered 404 to a read of a payout by id, and passed `check-gateway`. A payout without a callback then stayed `pending`.

**Cause.** The checks read by id only holds, and operations that happened to be pending.

**Fix.** They read an operation of each of the five calls. That costs ten reads.

**Test.** `CarelessAdapterTest.everyTypeIsReadByItsId`.
