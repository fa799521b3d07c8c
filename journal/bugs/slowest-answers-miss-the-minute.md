# slowest-answers-miss-the-minute

**Found by** a model's run of `slow-gateway` with seeds 2001 to 2300. It is **open**, and no fix exists.

**How it shows.** The gateway's answers take many seconds, and it stays so. In 2 seeds a checkout is still open after 67 and 70 s. Given another minute both completed, and the gateway made no operation twice.

**Cause.** One answer took over 30 s, which is the longest that a node waits. The look-up that followed took 18 s or more, and the checkout's other step 16 or 18 s.

The promise counts its 60 s from the end of all faults, and this gateway never recovers, so the suite asks for more than is promised. Its check is kept.

**Why no fix exists.** A capture needs its authorization's id, so the two answers come in turn, and their delays add up. Each delay is drawn anew, after the checkout was accepted. Undoing it needs an answer as slow, to the void,
and to say `compensated` without one could be false. A copy of the call gets 409 while the first is running. Looking up beside a slow call would make a miss rarer, at the price of more calls to a struggling gateway, but the look-up can be as slow.
Refusing helps only if every checkout is refused at any gateway whose answer could ever take 30 s, which is every gateway.

**Test.** `RareSeedsTest.everyCheckoutEndsInTimeAtAGatewayThatStaysSlow` is expected to fail.
