# empty-period-passes-any-file

**Found by** a model-run test of the commands.

**How it showed.** `reconcile FILE --from D --before D` passed a file that lacked a sale of that day.

**Cause.** Nothing is due in an empty period, and the command didn't refuse one.

**Fix.** It is bad usage, and exits 2.

**Cost.** None.

**Test.** `ReconcileCommandTest.anEmptyPeriodIsBadUsage`.
