# command-resolves-another-amount

**Found by** a model-run test of the clients.

**How it showed.** `breaks list` showed a break of 60. Then 20 of its dispute was won, and `breaks resolve --as seller` charged the seller 40.

**Cause.** The fix of [console-resolves-another-amount](console-resolves-another-amount.md) left the command out, so its user couldn't send the `version` that the manual asks for.

**Fix.** The list shows the version, and `--if-version` sends it. The flag isn't required: the command can't know what its user saw, and scripts of 0.3.0 must keep working. Without it, the command resolves what the break holds then, and prints that.

**Test.** `ReconcileIT.lateFactsAreBookedOnceByCallbackOrByFeed`.
