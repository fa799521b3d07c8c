# A listed capture made the order's next leg read `declined`, though it was charged

**Found by** a model-run test of [the fix for hidden captures](listed-capture-is-made-again.md), on real processes. No release had it. **Fixed.**

**How it showed.** The provider's list named the pending captures of orders that were placed after the resume. Each order was put in doubt. Of 60 captures of a second leg at that moment, 3 to 20 ended `declined`, and most others got `hold_in_doubt`. A row that the feed had twice also put a new order in doubt.

**Causes.** The command didn't say which capture was listed, so it also doubted a checkout that knew of it. And only the leader's admission kept requests from a checkout in doubt, which a request in the same commit passes.

**Fix.** A checkout is read again only if it has no step for that capture. The state machine refuses a capture or cancel of a checkout in doubt, with 503.

**A wrong turn.** We first put that refusal into the method that all changes share. It then dropped the late failure of a refund whose leg was already sold, which seed 2 of `lost-history` showed.

**Test.** `ForgottenKeyTest.aListedCaptureOfANewOrderPutsItInNoDoubt`.
