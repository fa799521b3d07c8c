# console-approver-and-stale-dialogs

**Found by** a model-run test of the console's fixes, in a browser against real nodes. It is **open**. No money is lost or paid twice, and no test in the build shows these yet.

| How it shows | Cause | Left to try |
| --- | --- | --- |
| Whoever starts a run is told that money must be paid in first, or that all payouts are held. Its approver is told neither, and the approved run overdrew the simulated gateway | `effectOf` in `approve.js` reads only the preview's `due` | Share the notices of `startRun` |
| An approver reads that a refund goes half to the card and half to a gift card. A chargeback comes while the dialog is open, and all of it goes to the gift card | `refund()` reads the division again before it sends, and `approve()` doesn't | Read it again there too |
| "Release $100.00" releases $1,000, if a dispute is won while the dialog is open | `release()` takes the amount from the page | Read it again before sending |
| A payout is lost on its way, and another key asks for one under the same id, which awaits approval. The first is sent again and paid, so the second can never be approved | `Once.send` doesn't look for a taken id once it has sent, and the server lets a key without an allowance use an awaited path | Look on every send |
| A checkout's `attempts` show `declined` for a challenge that was given up | Only the timeline and the page know the difference | Store why the attempt ended |
