# At Stripe, one seller whose money wasn't there stopped every later run

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A gift card paid for a sale of 500,000, so that money was neither available nor pending at Stripe. A run waited for it without end, and the next run paid nobody, since it left that amount aside.

**Cause.** A seller was postponed whenever anything was pending, which is always so in a live shop.

**Fix.** A run's step states how much is pending. A seller whom that won't cover is listed as `insufficient_funds`, and the run goes on.

**Test.** `WaitingRunTest.aRunDoesNotWaitForMoneyThatIsNotOnItsWay`.
