# A schedule's range of days couldn't begin with `SUN`

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** `0 6 * * SUN-THU` got 422. The same days as numbers were taken.

**Cause.** The library reads `SUN` as 7, and refuses the range as backward.

**Fix.** `Timetable` gives it 0 for a Sunday that begins a range. `SUN-SUN` is left alone, since saved schedules run that on Sundays only.

**Cost.** Such an expression gets 503 until every node runs 0.8. A leader of 0.7 would throw when it fell due.

**Test.** `TimetableTest.aRangeOfDaysMayBeginOnSunday` and `CronScheduleTest.aRangeFromSundayWaitsForTheUpgrade`.
