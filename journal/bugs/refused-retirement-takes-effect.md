# refused-retirement-takes-effect

**Found by** a model-run test of 0.5.0.

**How it showed.** A retirement got 503 and was saved.

**Cause.** It read the shards after its commit, and their 503 became its own. Four other routes had each been mended for
the same mistake.

**Fix.** `Exchange` counts the commands that may have had an effect, and turns any later 429 or 503 into 504. The four
conversions are gone.

**Cost.** A promotion or a resume that has done a part of its work now gets 504 where it got 503.

**Test.** `TrueRefusalsTest.aRetirementThatIsCutOffAfterItsCommitIsUnknown`.
