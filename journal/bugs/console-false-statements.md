# console-false-statements

**Found by** a model-run test of the clients and the console.

**How it showed.** A leg that waited for its capture read "$0.00 left". A checkout that a restore may have lost read "Nothing was found". A refund was "divided" with a card whose whole part was charged back. A restored cluster's payouts were to be opened with `resume`. A chargeback after a full refund offered "Take over".

**Cause.** Each text was written for the usual case.

**Fix.** Each now looks at the state, or names both cases. Lists still give what a checkout sold before any late failure, and only its page what is left of that.

**Cost.** None.

**Test.** `console/test/statements.js`, for all but the text on payouts.
