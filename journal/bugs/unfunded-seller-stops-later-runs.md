# At Stripe, one seller whose money wasn't there stopped every later run

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** A gift card paid for a sale of 500,000, so that money was neither available nor pending at Stripe. A run waited for it without end, and the next run paid nobody, since it left that amount aside.

**Cause.** A seller was postponed whenever anything was pending, which is always so in a live shop.

**Fix.** The first step after each reading states all that the provider has, available or pending. A seller who waits for more is listed as `insufficient_funds`, and the run goes on.

**A first version** judged a seller at once, by a reading that could be older than their sale and that counted some payouts twice. A model's reading of it showed that it could leave out a seller whose money was coming.

**Test.** `WaitingRunTest.aRunDoesNotWaitForMoneyThatIsNotOnItsWay`.
