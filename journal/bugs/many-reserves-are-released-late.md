# many-reserves-are-released-late

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`.

**How it showed.** With 4,000 sellers and a hold of 60 s, releases came 40 s late where 2 s are promised, and no metric showed it.

**Cause.** A step looked at two sellers, which made 100 a second, and every reserve was looked at 30 times in its period.

**Fix.** A step is bounded by the records that it reads, so it takes over 200 quiet sellers. A reserve is looked at only after a credit, and when its oldest money is due. `release_lag_seconds` counts reserves too, and so does the faster pace of a leader that is behind.

**Left.** A reserve that is credited all the time is still looked at 30 times a period, and each look reads about 30 records. By the pace, a shard does about 10,000 such looks a second, so 100,000 of those sellers need a `hold_s` of five minutes or more. That was not measured.

**Test.** `SellerRiskTest.manyReservesAreReleasedWithinAThirtiethOfTheirTime`.
