# console-states-what-did-not-happen

**Found by** a model-run test of the console.

**How it showed.** It said that all of a funded order is charged or refunded to the shopper, confirmed the take-over of
a chargeback that was won or moved, said "All are well" while no gateway took orders, showed a stopped archive in amber,
called an idle gateway healthy, and overwrote a gateway whose name was added again.

**Cause.** Each page stated a default where it had not looked.

**Fix.** Dialogs give each tender's part. A chargeback's row has its state. The overview names what stops payments, and
shows unknown as unknown. Audit has a column for each filter, and says that a payout was requested.

**Cost.** Three more reads for each chargeback on a page.

**Later fixes.** A run's page says what came back, and that its paid sum is before returns. A payout's dialog warns of what
the gateway lacks. Review refuses more than there is to refund, capture or take over. A support key is led to another node.

**Test.** `console/test/statements.js`, `remainders.js` and `console.test.js`.
