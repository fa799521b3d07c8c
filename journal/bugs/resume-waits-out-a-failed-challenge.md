# `resume` waited out a failed challenge (fixed)

A model-run test on real processes found it in 0.7.0. For an order with `retry_until`, `resume?wait=10` took all ten seconds after a
failed challenge, though only the shop could take the next step.

No kind of wait went past a challenge and ended at its decline. `Query.Until.DECIDED` does, from level 0.8. The Java client ends its own
wait there too, and repeats the resume in place of a read while the challenge is open. That costs a commit for each repeat.

`SecondCardTest.aResumeEndsAtTheDecline` and `TessalyTest.aResumeIsRepeatedUntilAnotherCardIsDue` show it.
