# late-copy-undoes-later-command

**Found by** a model-run test of the clients.

**How it showed.** `resume payouts` passed over a frozen node and exited 0, and so did a later `pause payouts`. The node woke, and payouts were open. Removed webhooks came back likewise.

**Cause.** The directory drops a change whose id it has seen, but the node that took the request made up the id. So two copies of one request were two changes.

**Fix.** The Java client sends one random `Tpay-Request-Id` with all attempts of a call. `DirectoryWrites` hashes it with the request into the change's id. A repeat is answered from what is stored.
For callers that send none, [a node that has just woken refuses writes](refused-refund-goes-out-later.md).

**What is left.** A copy that the network holds up can't be told from a new call if it has no id, or if its caller gave up and no other copy arrived. The caller then had an unknown outcome. A node of 0.3.0 ignores the header.

With no id, a late copy of a resume has the bytes of a new resume, and comes at the same moment, so waiting shows nothing.
Refusing it means refusing every plain HTTP call of an admin. A sole copy with an id could be stopped if each call named
the settings that its caller had seen, which wasn't built. So this is **open**, and `LateCopiesTest.aLateCopyWithoutARequestIdUndoesNothing` is expected to fail.

**Cost.** One optional header.

**Test.** `LateCopiesTest.aCopyThatTheNetworkHeldUpUndoesNoLaterCall`, for ten pairs of calls, and `TessalyTest.allCopiesOfACallHaveOneIdAndTheNextCallAnother`.
