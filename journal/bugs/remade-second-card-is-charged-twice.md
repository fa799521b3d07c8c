# At Stripe, an order that a second card had paid was charged again after a restore

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** The backup lacked the order, whose first card had been declined. It got `not_shown`, the shop made it again once Stripe had forgotten its keys, and Stripe kept 6,000 for 3,000.

**Cause.** Only the first attempt was searched for, and Stripe shows nothing of some declines.

**Fix.** A resent order that allows other cards is searched for by each attempt, or by its capture. [The related bug](restore-undoes-paid-second-card.md) has the cost.

**Test.** `UnshownAttemptsTest`.
