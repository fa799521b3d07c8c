# new-archive-keeps-a-hole

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** `archive enable --replace` ended `on` in a store that lacked old history. It couldn't be restored,
and evicted orders got 503.

**Cause.** A leader took all but the last four listed segments to be there. That holds only for segments that this
archive wrote.

**Fix.** A new archive writes every segment again, over whatever the store has, and leaves a receipt for each in its
epoch. A new leader goes on by the receipts. Filling only the listing's gaps was weighed, and would have kept a damaged
object or a predecessor's hole. A restore now prefers a cluster's own segments to inherited ones; two orderings failed
the test before "the shortest" passed. The price is that `--replace` in the same store uploads all history.

The replaced archive is now left whole, as `archive trail` leaves an epoch, which pauses payments for about a second, or
3.5 s more if its store or a member is down. It restores with a recovery until the new one is on.

**Test.** `ReplacedArchiveTest.aNewArchiveTrustsNothingThatItsStoreHad`, and three more there.
