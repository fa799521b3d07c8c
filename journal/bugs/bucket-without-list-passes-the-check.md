# bucket-without-list-passes-the-check

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** A bucket that couldn't be listed passed, and `archive enable` never ended.

**Cause.** The check only wrote and read.

**Fix.** It also lists, deletes, reads a range, and reads a missing object.

**Test.** `ReplacedArchiveTest.soIsOneThatListsNothing`.
