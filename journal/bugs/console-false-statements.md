# console-false-statements

**Found by** a model-run test of the clients and the console.

**How it showed.** A leg that waited for its capture read "$0.00 left". A checkout that a restore may have lost read "Nothing was found". A refund was "divided" with a card whose whole part was charged back. A restored cluster's payouts were to be opened with `resume`. A chargeback after a full refund offered "Take over".

**Cause.** Each text was written for the usual case.

**Fix.** Each now looks at the state, or names both cases. Lists counted a capture that had failed late, since a checkout's record
never shows that. They now read the timeline of each listed checkout that has a captured leg, and say "Unknown" where that fails. Adding it to the API's lists was
the other way, and would have made every program's search pay for it.

**Cost.** An open list makes one more request for each such row, at each refresh.

**Test.** `console/test/statements.js` and `remainders.js`, for all but the text on payouts.
