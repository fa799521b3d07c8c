# `asia/kolkata` and the Java client's `ZoneOffset.UTC` were refused as time zones

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** A summary in `asia/kolkata` got 422, also in the console. A schedule in `Z` got 422 too.

**Cause.** Summaries and schedules each had their own reading of a zone. Both were exact about case, and that of schedules took no offset.

**Fix.** `Times.zone` serves both. It takes a name in either case, or an offset, and a schedule stores the proper name, which every release can read.

**Cost.** A search of some 600 names for each such request.

**Test.** `CronScheduleTest.aZoneMayBeWrittenInAnyUsualWay`.
