# old-limit-keeps-refusing-shoppers

**Found by** a model's reading of the code, which followed a lead.

**How it showed.** Long after an overload had ended, a shop with many waiting shoppers got 429 for most orders that allow 3-D Secure, and its polls were slow.

**Cause.** The limit was lifted, and its rate forgotten, by the time since the last refusal of any kind. One stray in 20 s kept the limit on, and a single one brought the old rate back at any later time.

**Fix.** That time now runs from the last sign of a full gateway: a refusal while the limit is in use, or a burst. A rate that has been forgotten stays so.

**Cost.** After a limit, polls speed up until a burst is refused, where one refusal stopped them before.

**Test.** `GatewayBudgetTest.aLimitThatHasPassedIsNotKeptOrBroughtBackByLoneRefusals`.
