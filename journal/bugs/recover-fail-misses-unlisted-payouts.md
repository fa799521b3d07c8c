# recover-fail-misses-unlisted-payouts

**Found by** a model-run test of leads from reading the code.

**How it showed.** With 130 unsent payouts, ten that `--fail` named were sent.

**Cause.** The list had only the first 100, and [absence from it was taken for failure](recover-fail-ignores-unknown-id.md).

**Fix.** The same. `GET /v1/restore` also has pages, and `recover` prints them all.

**Test.** `RecoveryTest.onlyWhatIsUnsentCanBeFailedHoweverManyThereAre`.
