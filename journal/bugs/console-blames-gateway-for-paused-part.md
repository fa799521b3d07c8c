# console-blames-gateway-for-paused-part

**Found by** a model-run test of the clients and the console.

**How it showed.** Payouts were paused between the two parts of a divided payout. The run's page said that it waited for the gateway's answer, and never named the pause.

**Cause.** The page took every pending seller for a payout at the gateway, and named a pause only while accounts were left to examine.

**Fix.** It says that the sum is at the gateway or waits for its turn, and names a pause or a hold while anything is pending.

**Cost.** None.

**Test.** `console/test/back-office.js`.
