# A repeated feed row put a new order in doubt

**Found by** a model-run test of [the fix for hidden captures](listed-capture-is-made-again.md), on real processes. No release had it. **Fixed.**

**How it showed.** Long after a restore was finished, the feed had a new manual order's capture twice. The capture of its next leg got 409 `hold_in_doubt`, and did so again after each restart.

**Cause.** A duplicate row passed for a lost one, and each new leader read the open breaks again.

**Fix.** A checkout is read again only if it has no step for that capture, as in [the listed capture's fix](listed-capture-declines-the-next-leg.md).

**Test.** `ForgottenKeyTest.aListedCaptureOfANewOrderPutsItInNoDoubt` shows that rule, though by the provider's list and not by a row.
