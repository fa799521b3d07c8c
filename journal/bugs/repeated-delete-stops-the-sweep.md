# repeated-delete-stops-the-sweep

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A store answered 404 to a repeated delete, and all clean-up stopped.

**Cause.** That counted as a failure, and was repeated for ever.

**Fix.** It counts as done.

**Test.** `OddBucketTest.aDeleteOfWhatIsGoneSucceeds`.
