# card-number-in-a-refused-call-reaches-the-log

**Found by** a model-run test of an earlier fix.

**How it showed.** A card number that names nothing, as in a cancel of an unknown checkout, is in each replica's log
until that is trimmed.

**Cause.** Such a command is committed, and turned down only when it is applied.

**Open.** It no longer reaches the node's own log of an admin's changes. No fix was tried for the replicas' log. It
would be to read first, and to write only if the id exists.

**Test.** `TextRulesTest.aCardNumberThatNamesNothingIsNotReplicated` is expected to fail.
