# hand-over-loses-answered-callback

**Open.** No money moves wrongly, since the next leader finds the outcome when it reads the gateway.

**Found by** `ShopperDeadlinesTest.aRefusedCaptureDoesNotWaitBehindTheNextCrowd`, in [2 seeds of 10](passed-shoppers-wait-minutes.md). A model's review noticed that no test covered it once that one avoided hand-overs.

**How it shows.** A callback gets 204 during a planned hand-over, and its payment stays open. The gateway has no reason to send it again. Among a crowd at 3-D Secure, the read that makes up for it can take over a minute.

**Cause,** from a reading of the code. A `Callback` is never logged: the leader answers it, and proposes what it makes of it. `ProposalBatcher.windDown` waits for one last round, and `end` drops the proposals behind it.
The numbers fit that. With a callback every 8 ms and a round trip of 60 ms, each of 8 seeds lost 8 callbacks in a row, which is one round's worth. Without a hand-over, 2 seeds lost none.

**What is left.** No fix has been tried. One more round before a hand-over, for what the leader has proposed, should keep those callbacks, if the leader takes no more of them meanwhile.

**Test.** `HandOverCallbacksTest.aPlannedHandOverKeepsEveryAnsweredCallback` is expected to fail. `aLeaderThatStaysKeepsEveryAnsweredCallback` is the same without the hand-over, and passes.
