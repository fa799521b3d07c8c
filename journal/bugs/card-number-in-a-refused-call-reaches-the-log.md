# card-number-in-a-refused-call-reaches-the-log

**Found by** a model-run test of an earlier fix.

**How it showed.** A card number that names nothing, as in a cancel of an unknown checkout, was in each replica's log
until that was trimmed.

**Cause.** Such a command is committed, and turned down only when it is applied.

**Fix.** A call with a name that looks like a card number first reads what it names, and sends its command only if that
exists. Refusing all such names would have locked out the ids that earlier releases took.

**Cost.** One more read for each call about such an id. Removing an unknown webhook of such a name gets 404, and not 200.

**Test.** `TextRulesTest.aCardNumberThatNamesNothingIsNotReplicated` tries each name in each route.
