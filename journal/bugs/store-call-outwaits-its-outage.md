# store-call-outwaits-its-outage

**Found by** `TrailingExcuseTest.norIsAnOutageThatIsLongOver`, once other changes had shifted its timing. **Fixed.**

**How it showed.** After a store's outage of 5 s, one node counted the store as failing for 6 s more. A trailing archive's lag was excused for that much longer,
and a synchronous one would have held payments.

**Cause.** The wait before a call is repeated grew fourfold with every try, also with those that had failed at once. The last try of the outage hung, and was given 6.4 s.

**Fix.** An error sets that wait back to its start. Tries that all hang still make it grow, up to 10 s, since the store may only be slow.
