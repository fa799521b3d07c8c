# console-hides-failures

**Found by** a model-run test of the console.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A declined capture got the toast of a cancel, and a declined leg one of success | The toast quoted whatever status came back | Any end but the wanted one is a failure, with its reason |
| A hold, payout or refund that failed after its dialog was closed gave no message | The error went to an element that had left the page | It goes to a toast that names the action, and stays until it is dismissed |
| Nor did a payment that was pending after 5 s, and was then declined | Nothing read it again | The tab reads it every 2 s until it ends |
| A run's preview that was closed came back on another page, with its pay button | The next dialog opened whenever the answer came | An action is told whether its dialog is still open, and otherwise opens nothing and goes nowhere. A slow search doesn't either |

**Test.** `console/test/failures.js`.
