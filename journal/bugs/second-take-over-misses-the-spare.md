# second-take-over-misses-the-spare

**Found by** a model-run test on real processes. Release 0.7.0 has it.

**How it showed.** A cluster evicted history that it had inherited. One bit of such a segment flipped in the archive, and no restore worked, although the spare had a copy.

**Cause.** The restore looked for the copy under the id of the cluster that had uploaded the segment. It lay under the id of the one that had evicted it.

**Fix.** `ArchivedHistory` looks under every cluster that shares that stretch, in both stores. It needs neither the `predecessor` mark nor the empty object that stands for inherited history. See [ancestry](../ancestry.md).

**Cost.** None on a whole archive, since a folder is listed only while the stretch isn't covered.

**Test.** `EitherStoreTest.aSecondTakeOverFindsTheCopyThatTheFirstHeirMade` and `norDoesItNeedTheObjectThatStandsForTheInheritedHistory`.
