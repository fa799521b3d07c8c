# bad-usage-exits-1

**Found by** a model-run test of the clients.

**How it showed.** `--wait -1`, a missing `--currency` and other flags that can't be right exited 1, which a script takes for a refusal or a decline.

**Cause.** Only the parser's own findings exited 2. What a command checked itself was an ordinary failure.

**Fix.** `CommandFailure.misuse`, in every command that checks its flags.

**Cost.** None.

**Test.** `PaymentCommandsIT.flagsThatCannotBeRightAreBadUsage`.
