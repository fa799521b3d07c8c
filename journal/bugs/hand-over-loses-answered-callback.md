# hand-over-loses-answered-callback

**Fixed.** No money moved wrongly, since the next leader found the outcome when it read the gateway.

**Found by** `ShopperDeadlinesTest.aRefusedCaptureDoesNotWaitBehindTheNextCrowd`, in [2 seeds of 10](passed-shoppers-wait-minutes.md). A model's review noticed that no test covered it once that one avoided hand-overs.

**How it shows.** A callback gets 204 during a planned hand-over, and its payment stays open. The gateway has no reason to send it again. Among a crowd at 3-D Secure, the read that makes up for it can take over a minute.

**Cause,** from a reading of the code. A `Callback` is never logged: the leader answers it, and proposes what it makes of it. `ProposalBatcher.windDown` waits for one last round, and `end` drops the proposals behind it.
The numbers fit that. With a callback every 8 ms and a round trip of 60 ms, each of 8 seeds lost 8 callbacks in a row, which is one round's worth. Without a hand-over, 2 seeds lost none.

**Its kind** is a callback that is answered while its news is only in one leader's memory. A reading of every path found five forms.

| Form | Fix |
| --- | --- |
| A hand-over drops the proposal | The answer waits in the batch that has the proposal (`Decision.AnswerOnceCommitted`). If the leader goes first, the router takes the callback to the next |
| A crash drops it | The same |
| A leader that doesn't know that it was deposed lacks the call, and ignores the callback | The same: a callback waits for a commit even if it made the leader propose nothing, and a deposed leader can't commit |
| A capture's success waits for its siblings', for up to 2 s | A callback ends the gathering. Captures that are decided by callback now take a command each |
| A restored cluster is still looking the checkout up, and ignores a shopper's pass | It answers 503 |

The first idea was one more round before a hand-over. That would have mended only the first form.

One thing stays in memory: that a declined reversal is due a search for an earlier attempt. The decline itself is saved, as a possible late fact. Any leader must ask the gateway before it acts on it, and a new one does so at once.

**Tests.** `HandOverCallbacksTest` sends 600 callbacks through a follower, while the gateway can't be read and the leader stays, hands over or crashes. Each must get 204 and take effect.
Four tests of `GatheredCallbacksTest` asserted that an answered success was still unsaved, and now assert that it is saved. The third and fifth forms have no test of their own.
