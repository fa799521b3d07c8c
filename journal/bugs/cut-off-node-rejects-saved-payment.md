# cut-off-node-rejects-saved-payment

**Found by** a model-run test of 0.5.0.

**How it showed.** A node that had missed a gateway's addition gave a final 422 to the repeat of a charged checkout. A
new key got 401 there likewise (cut-off-node-denies-new-key).

**Cause.** Routes refused by their own copy of the settings.

**Fix.** `Exchange` holds such a refusal until the directory has answered a heartbeat that was sent after the request
came. If that brought newer settings, it runs the handler again. Without it, the answer is 503. Every 404 and 409 of an
admin's call counts, and other refusals say so with `BySettings`.

Asking the directory before each admin's call was rejected, since `archive trail` and `start-without` must work when it
can't answer. A query for each refusal was rejected, since anyone with a made-up key could then load the directory.

**Cost.** These refusals take up to a heartbeat, half a second in a small cluster, and become 503 while the directory is
down.

**Test.** `TrueRefusalsTest.aCutOffNodeDeniesNothingThatWasAddedSince`.
