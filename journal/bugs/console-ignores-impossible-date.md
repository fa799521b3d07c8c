# console-ignores-impossible-date

**Found by** a model-run test of the console.

**How it showed.** A statement's CSV up to November 31 had everything up to today.

**Cause.** A browser reads such a field as empty, which leaves the range open. Only a submit checks the form, and the download button was none.

**Fix.** The button checks the form first.

**Cost.** None.

**Test.** `console/test/true-words.js`: a day that doesn't exist.
