# init-confirms-before-the-archive

**Found by** a model's reading of the code. **Fixed.**

**How it showed.** After `init --archive`, the cluster confirmed payments for the seconds until the archive was on, and for good if the store was refused. No restore works from such an archive.

**Cause.** The command founded the cluster, and only then turned the archive on. The cluster didn't know that one was coming.

**Fix.** The founding records it (`await_archive`). Every write but the cluster's own upkeep gets 503 until the archive is on or trailing, or until `archive cancel`. `up`, `demo` and `bench` found their clusters so too.
The setting names its cluster, since a restore may read a placement from just before the wait ended.

**Cost.** If the store is refused, the new cluster takes no work until the operator mends that or gives the archive up.

**Test.** `FoundedWithArchiveTest`.
