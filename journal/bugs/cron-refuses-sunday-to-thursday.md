# A schedule's range of days can't begin with `SUN`

**Found by** a model-run test on real processes. It is **open**.

**How it shows.** `0 6 * * SUN-THU` gets 422. The same days as numbers are taken.

**Cause.** The parser of cron expressions refuses the range. It seems to read `SUN` as 7.

**Left to try.** Give it 0 for a Sunday that begins a range.

**Test.** `TimetableTest.aRangeOfDaysMayBeginOnSunday` is expected to fail.
