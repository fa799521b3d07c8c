# checked-adapter-refuses-long-keys

**Found by** a model-run test of the connectors.

**How it showed.** `check-gateway` passed an adapter that refuses keys of over 64 characters. There, every checkout whose id and seller are UUIDs was undone.

**Cause.** Every key and reference of the check had 42 characters, where the protocol allows 128 and 200. An adapter that cuts them short passed too.

**Fix.** Every check now uses the longest; see [checked-adapter-mishandles-long-names](checked-adapter-mishandles-long-names.md). The check `lengths` makes each of the five calls twice, with keys and references of full length that differ only in their last character, and searches for each. A first form searched also where the profile promises no bounds, and so failed a sound adapter.

**Cost.** 18 more operations in the gateway's test mode.

**Test.** `CarelessAdapterTest.theLongestKeysAndReferencesMustBeKeptWhole`.
