# joined-lists-name-the-wrong-line

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** Two lists of pending payouts were joined with `cat`, so line 26 began with a byte order mark. `open-payouts` blamed `references[5]`, after it had booked the first 20.

**Cause.** The command sent the list in parts, and passed on the cluster's message about one part.

**Fix.** Unseen characters at either end of a line are dropped. The command checks every reference against the cluster's name before it sends any, and names the line of a wrong one.

**Test.** `ReferenceFileTest`.
