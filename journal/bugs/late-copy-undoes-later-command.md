# late-copy-undoes-later-command

**Found by** a model-run test of the clients.

**How it showed.** `resume payouts` passed over a frozen node and exited 0, and so did a later `pause payouts`. The node woke, and payouts were open. Removed webhooks came back likewise.

**Cause.** The directory drops a change whose id it has seen, but the node that took the request made up the id. So two copies of one request were two changes.

**Fix.** The Java client sends one random `Tpay-Request-Id` with all attempts of a call. `DirectoryWrites` hashes it with the request into the change's id. A repeat is answered from what is stored.
For the rest, [a node that has just woken refuses writes](refused-refund-goes-out-later.md).

**The only copy.** If the caller gave up and no other copy arrived, the id was new to the directory. So a call now also names
the version of the settings at which it began, which it gets from a first answer of 412. The directory keeps the version of
the last order on each subject (`Fences`), also of one that changed nothing, and turns an older one down. A caller that still
waits sends it again with the newer version, and one that gave up doesn't. We overlooked that the directory's leader refuses some
drains by itself, and that answer was then unreadable. `UnfitHostTest` showed it.

| Option | Why not |
| --- | --- |
| An expiry in the request | It needs the caller's clock, and a caller that is killed doesn't wait for it |
| One counter for all subjects | Of any number of simultaneous changes, only one would pass in each round |

**A call without the headers** was the last hole. A late copy of a resume has the bytes of a new resume, and comes at the same moment, so
waiting shows nothing. A 428 for it was built for 0.6 and taken out, since it broke every program that used plain HTTP as the manual of 0.5 had it:
of four model-written programs, none got to its end. That kept old programs working at the price of payouts that a pause had stopped, so 0.7 has the
428. It gives the version too, so such a program needs one loop. The request id stays optional, since the version alone stops a late copy.

**The release of a payout hold** is no change of the settings, so the headers didn't guard it. One that came before its hold
could, as a late copy, release it. Now a release that asks for a version gets one only once its hold exists, and an id is
never used again.
Marking the id as released would need no header, but a mistyped release would then make the real hold's placing fail.

**Cost.** Two headers, and one more round trip for each administrative change and each release of a hold. The version counts once all nodes run 0.6.

**Test.** `LateCopiesTest.aCopyThatTheNetworkHeldUpUndoesNoLaterCall` and `norDoesTheOnlyCopyOfACallThatWasGivenUp`, each for ten
pairs of calls, `evenIfTheLaterCallChangedNothing`, `aLateCopyWithoutARequestIdUndoesNothing`,
`aCopyOfAReleaseThatFoundNoHoldReleasesNoLaterOne` and `norDoesTheOnlyCopyOfAReleaseThatWasGivenUp`. `TessalyTest.allCopiesOfACallHaveOneIdAndTheNextCallAnother` and
`aChangeIsSentAgainWithTheVersionThatItIsOffered`.
