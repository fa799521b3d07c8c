# recover-fail-ignores-unknown-id

**Found by** a model-run test of restores.

**How it showed.** `recover --fail p-1 --resume --send-unsent` exited 0 and sent the payout, which was listed as `a/p-1`.

**Cause.** The command took an id's absence from the list of unsent payments to mean that it had failed.

**Fix.** The shards answer for each id: unsent, failed, or neither. An id that is neither gets 409 `not_unsent`, or 422 if it has no slash, before anything is failed or resumed. The command waits until the failures have committed.
In the answer, `failed` now counts the listed ids that have failed, and `waiting` is new.

**Test.** `RecoveryTest.onlyWhatIsUnsentCanBeFailedHoweverManyThereAre`, and `BackupIT` for the exit status.
