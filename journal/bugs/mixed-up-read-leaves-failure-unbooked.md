# mixed-up-read-leaves-failure-unbooked

**Found by** a model-run test with a proxy that mixes answers up.

**How it showed.** A failure's callback was lost, and its row had no reference. One answer to the read of its id was another operation's. The row became an `unknown_row`, and the seller could be paid the failed sale.

**Cause.** Such an answer, or one that couldn't be read, counted as the gateway's word that the operation has no reference.

**Fix.** It counts as a failed read, which is repeated.

**Cost.** If every answer is like that, the page waits for eight tries, 14 s, as it does for errors.

**Test.** `BareFailureRowTest.isReadAgainAfterAnAnswerThatIsCutOrAnotherOperations`.
