# A cron expression could run on more days than its author meant

**Found by** a model's review of 0.7.0, and a model-run test on real processes. **Fixed** for new schedules.

**How it showed.** `0 6 */2 * MON` ran on every odd day and every Monday, where Vixie cron runs it on odd Mondays. Also, `0|1 6|7|8 * * *` got 500, and `0 0 30 2 *` held an event loop for 0.7 s before its 422.

**Cause.** The API took whatever the library could parse. That includes its own alternatives with `|`, and it finds that a day never comes only by a long search.

**Fix.** `CronRules` refuses, for a new schedule:

| Expression | Why |
| --- | --- |
| One in which neither day is `*` | Programs join the two days by "or" or by "and" |
| The weekdays `SUN-SUN`, `SUN-7`, or a step with no end such as `1/2` | They mean other days where Sunday is 7 than where it is 0. We found these by trying 70 forms on the library |
| One with `\|` | No other cron has it, and it would hide the cases above |
| One whose earliest day is beyond its longest month | It never runs. At most thirteen searches within one year show that |

`Timetable` still reads all that it did, so saved schedules run as before, and a repeat of their request is still answered.

**Cost.** A program that makes a new schedule of these forms gets 422, and needs two schedules or a plainer expression.

**Test.** `TimetableTest.aNewScheduleMustBeClear` and `whatOnlyASavedScheduleMayHaveRunsAsBefore`, and `CronScheduleTest`.
