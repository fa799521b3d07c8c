# commands-hide-late-failures

**Found by** a model-run test of the clients.

**How it showed.** After the gateway failed a refund, a capture or a reversal, `checkout refunds` and `checkout timeline` still printed only `succeeded`. `payout list` gave 500 as returned when 25 had come back.

**Cause.** The fix of [console-hides-late-failures](console-hides-late-failures.md) added `failed_late` to the API and the console, and missed the commands' columns and the Java client's records. `returned_amount` was missing in both too.

**Fix.** The three tables have the columns, and the client has `Refund.failedLate` and `Payout.returnedAmount`.

**Cost.** A script that counts those tables' columns must change, as must a program that constructs or deconstructs those two records.

**Test.** `ReconcileIT.theCommandsAndTheClientShowWhatCameBack`.
