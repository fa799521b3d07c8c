# console-pays-twice-from-reopened-dialog

**Found by** a model-run test of the console.

**How it showed.** In a gateway outage a refund's dialog was closed after 2 s and opened again. It said that sending again "can't pay twice". The first answer then arrived and cleared the saved id, so
confirming made a second refund. Two tabs did the same to each other.

**Cause.** The id of a request in doubt lived in the browser's storage, which any answer in any tab cleared, and the dialog read it only when it was confirmed. So it broke the promise on its own screen.
The storage also belongs to one address, and it couldn't tell "send that again" from "make another".

**Fix.** The console numbers the requests about one thing, as `console-HISTORY-N`, and asks the cluster for the first free number (`once.js`). A request that hasn't arrived has the id that the next try gets, in any
browser, at any node. One that has arrived is shown with its outcome, unless this browser has shown its answer, and then another is sent only after a box is ticked. A dialog keeps its number until it has an answer.
Storage now only spares the user that box.

Listing the checkout's refunds in the dialog was the first idea. It can't see a request that waits in a frozen node. A plain counter would reuse ids that a restore lost and the gateway has, hence the history's id in them.

**Cost.** A few reads when a dialog opens, one more field in `/v1/session`, and a tick when a colleague made the last request. The dialog no longer fills in what was typed before a reload.

**Test.** `console/test/exactly-once.js`: a dialog that is closed and opened again, and a lost answer in another tab.
