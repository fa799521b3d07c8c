# Checkouts waited for an operator although nothing could be paid twice (fixed)

A model found it by going through each kind of call against the rule that only one which could pay twice may wait. At a gateway that
closes no keys, these kept their checkout open without end.

| Call | Why a second key is harmless |
| --- | --- |
| An authorization that stored an error, or was rejected after a lost answer, at a gateway without bounds | A second hold moves no money, and is watched for and voided as at any gateway |
| A partial reversal that stored an error, at a gateway [with bounds](won-dispute-strands-a-reversal.md) | The gateway declines a second one if the two exceed the capture |
| An order's capture that Stripe found malformed | It had no effect. The connector called it a stored error, only to get it listed |

**Cause.** The rule went by the kind of call. What matters is whether its parent has room for both keys, which `Checkout.fitsTwoReversals` now says.
A late fact changes a reversal's next amount, so that is asked again before each step. A won dispute then frees a reversal that was waiting.

The connector now reports a malformed capture as rejected. A shipped leg's is repeated and listed, and any other order is undone.

**What still waits.** A refund, a payout, and a reversal of at most half its capture, since a gateway needn't count chargebacks against
refunds. So does a leg's capture at an adapter without bounds, since [a second key gave a wrong answer](declined-second-key-hides-a-late-capture.md). A whole order's ends at its timeout. Only a gateway that closes keys can end these.

We didn't give a refund of over half its capture a new key. If the issuer declined the second key, the refund would read `failed`
while the first could still pay. A reversal has no such ending, since it is tried until it succeeds.

**What it risks.** Take a reversal whose key was given up, whose next key is declined, and whose capture then gets a second chargeback.
The third key is smaller, and may fit beside the first if the gateway completes that after all. The refunds still never exceed the capture,
and the excess opens a break. That was reasoned, and has no test.

**Cost.** An order's capture that Stripe finds malformed
is no longer kept for an operator.

**Test.** `HarmlessSecondKeysTest`, `CallSafetyTest`, and `QuietStripeTest.aCaptureThatStripeFindsFaultWithKeepsItsHoldForAnOperatorOnlyIfItsLegHasShipped`.
