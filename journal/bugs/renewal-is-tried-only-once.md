# renewal-is-tried-only-once

**Found by** a model-run test of leads from reading the code.

**How it showed.** Renewed certificates became valid 15 s after they were copied. The nodes never loaded them, and went on to serve expired ones.

**Cause.** The files counted as seen even if they couldn't be used.

**Fix.** They are tried every two seconds until they load, with one warning for each change.

**Cost.** None.

**Test.** `RenewalTest.aCertificateIsLoadedOnceItIsValid`.
