# console-counts-hidden-answer-as-seen

**Found by** a model's reading of the code, in a test of the console.

**How it showed.** An answer that arrived while its tab was hidden closed the dialog, and counted as shown. A user who had missed it got no warning before paying again.

**Cause.** `once.js` asked only whether the dialog was still open.

**Fix.** The tab must be visible too.

**Cost.** One more tick, if the user did see it on coming back.

**Test.** `console/test/exactly-once.js`: an answer that arrives in a hidden tab.
