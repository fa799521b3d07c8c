# timely-3ds-pass-is-timed-out

**Fixed.** **Found by** a model's reading of this project's manual and journal.

**How it showed.** Two shoppers passed 20 s early, unreported, and both timed out. For one the reads got 502 for two minutes. For the other the adapter gave no `passed_at`. Likewise an unreported failure in the last 30 s read `timed_out`.

**Cause.** The last read was given up after 20 failures. And without a time from the gateway, only a read before the deadline proves anything, and the latest could be 30 s before it.

**Fix.** The last read is repeated until it is answered. Only answers that show no such operation count towards giving up. From level `V0_4`, a challenge is also read 5 s and 1 s before its deadline.

**The last second.** Let R be the moment at which the gateway serves a read. With no date, a node learns only whether the pass came before R. We first took the last read before the deadline for R, so that no late shopper is charged,
and a pass between that read and the deadline timed out. But the two errors aren't equally bad. A timely shopper loses the order. One who is a moment late gets what they have just agreed to pay for, and the shop has never been told of a timeout.

So R is now the read that is sent at the deadline, which was made anyway. It misses no timely pass. It counts only if its answer comes within a second, so nobody is charged who was later than that, and a pass with `passed_at` is still judged by that alone.

| Considered | Verdict |
| --- | --- |
| Refuse 3-D Secure orders unless the profile promises `passed_at` | It breaks adapters that work today. Refusing only after an undated pass has been seen loses every later shopper's order, where the bug loses a few |
| Wait | An undated pass reads the same for ever, so the checkout would never end |
| Count whatever the last read shows, however late it is answered | **Built, and taken out.** The open test passes, and `anUndatedPassThatIsOverASecondLateIsNeverCharged` fails |
| More reads before the deadline | They shorten the gap, and can't close it |

That left a pass whose last read took over a second: undated, it looks just like one that came over a second late.

**Since 0.7 `passed_at` is required,** and the profile promises it. The two early reads and the second of grace are gone, and a pass is judged by its own time, however late it is read.
Deleting the early reads alone would have made an unreported failure in the last 30 s read `timed_out` again, since a failure has no time. So a decline now counts until the wait is given up. One that came just after the deadline then reads `authorization_declined`, which is true too.

**Cost.** A checkout stays `requires_action` for as long as its reads get no answer; its shop can cancel it.

**Tests.** `ShopperDeadlinesTest`: `aPassCountsHoweverLongItsReadsFail`, `anUnreportedPassCountsThoughTheGatewayCannotBeReadAtTheDeadline`, `aLatePassIsNeverCharged`, `anUnreportedFailureBeforeTheDeadlineIsADecline` and `aShortChallengeIsReadOnlyAtItsDeadline`.
