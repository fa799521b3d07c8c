# console-repays-a-pending-refund-after-restore

**Found by** a model-run test of the console.

**How it showed.** A refund was pending at the gateway when the cluster was lost. After the restore and a reload, the same
refund was paid again.

**Cause.** A pending refund is in no feed, so only its own id finds it. The console had forgotten that id.

**Fix.** The browser keeps each request until it has seen its end. One that a restored cluster lacks is shown, and another
needs the tick. Sending it again unasked was rejected, since that could move money with no press of a button.

Another browser, or another node's address, can't know of it. So until `recover --finish`, every such dialog warns that
one may be missing.

**Cost.** The user must look at the gateway.

**Test.** `console/test/exactly-once.js`.
