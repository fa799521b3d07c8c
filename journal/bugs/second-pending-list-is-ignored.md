# second-pending-list-is-ignored

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** A second `open-payouts`, with a second provider's list, printed "Payouts are open." and booked nothing. The next run paid a seller twice.

**Cause.** The command sent its list only while payouts were waiting.

**Fix.** It always sends the list, and prints how many of its payments are booked. After the finish nothing can be booked safely, so the cluster checks that it has each one, and otherwise answers 409 `restore_finished`.

**The same mistake elsewhere.** We went through each step of a restore with new input on its second run.

| Step | What it dropped | Now |
| --- | --- | --- |
| `open-payouts` | Its gateways' names, and old keys that still work | Both are checked |
| `recover --finish --gateways`, after the finish | The names | They are checked |
| `promote --recover`, on a cluster that is live | The wish to recover | 409 `restore_finished` |
| `promote` with old keys, unless it waited for them | The keys | They are checked |

`recover --fail`, `--holds` and `--send-unsent` already took or refused their input each time.

**Cost.** `open-payouts` now fails on a cluster that was never restored, where it said that payouts are open.

**Test.** `RepeatedStepsTest`, and `RecoverCommandTest.aListIsSentThoughThePayoutsAreOpen`.
