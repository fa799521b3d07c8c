# timely-3ds-pass-is-timed-out

**Fixed, unless an adapter without `passed_at` can't be read at the deadline.** **Found by** a model's reading of this project's manual and journal.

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

**What has no fix.** If that read takes over a second, an undated pass since the last answered read looks just like one that came over a second late. Neither counts. The protocol demands `passed_at`, and `check-gateway` says whether passes are dated.
A failure in the last second reads `timed_out`, since failures have no time.

**Cost.** Two more reads and commits for a shopper who walks away. A checkout stays `requires_action` for as long as its reads get no answer; its shop can cancel it.

**Tests.** `ShopperDeadlinesTest`: `aPassCountsHoweverLongItsReadsFail`, `anUnreportedPassCountsAtAnAdapterThatDoesNotDateIt`, `anUnreportedFailureBeforeTheDeadlineIsADecline`, `anUnreportedAndUndatedPassCountsInTheLastSecond`, `anUndatedPassThatIsOverASecondLateIsNeverCharged`, and `anUndatedPassCountsThoughTheGatewayCannotBeReadAtTheDeadline`, which is expected to fail. `ChallengedShoppers` accepted any `timed_out` of an order with a short `timeout_s`. It requires that this time ran out after a pass that counted.
