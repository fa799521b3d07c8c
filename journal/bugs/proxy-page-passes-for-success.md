# proxy-page-passes-for-success

**Found by** a model-run test of the clients.

**How it showed.** A proxy answered one request with its maintenance page and status 200. `keys revoke`, `ledger adjust` and `pause` exited 0 and had done nothing. `ledger export` and `events` took it for the last page.

**Cause.** Any 2xx was a success, and a body that wasn't JSON read as one with no fields.

**Fix.** A 2xx counts only with a JSON object or CSV, and a 404 only with a node's `code`. Anything else is no answer, so the call is repeated and a write may have been saved. The Java client and the commands share that rule, `Reply.isForeign`. The console checks the content type, since it saved such a page as a CSV download.

**Cost.** A URL that leads to some other web server fails only at the call's deadline.

**Test.** `TessalyTest.aProxysPageIsNoAnswer`.
