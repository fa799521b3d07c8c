# console-says-match-when-it-cannot

**Found by** a model-run test of the console.

**How it showed.** Reconciliation showed a green "Match" while a gateway was overdrawn, or its feed couldn't be read. `tpay reconcile` exited 1.

**Cause.** The command and the console each worked a verdict out from the figures, and the console knew two of the command's five conditions.

**Fix.** `Assessment` is the one verdict. The API adds it to its answer as `reconciled` and `objections`, and the console shows the first objection, even one that it has no words for.
The command runs the same class, since only it knows how current the figures must be: it waits for the moment of its start, while the API allows a lag of 30 s.

**Test.** `console/test/health.js` and `AssessmentTest`.
