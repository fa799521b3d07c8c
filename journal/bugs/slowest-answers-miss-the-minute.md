# slowest-answers-miss-the-minute

**Found by** a model's run of `slow-gateway` with seeds 2001 to 2300. It is **open**, and no fix has been tried.

**How it shows.** The gateway's answers take many seconds, and it stays so. In 2 seeds a checkout is still open after 67 and 70 s. Given another minute both completed, and the gateway made no operation twice.

**Cause.** One answer took over 30 s, which is the longest that a node waits. The look-up that followed took 18 s or more, and the checkout's other step 16 or 18 s.

The promise counts its 60 s from the end of all faults, and this gateway never recovers, so the suite asks for more than is promised. Its check is kept.

**Test.** `RareSeedsTest.everyCheckoutEndsInTimeAtAGatewayThatStaysSlow` is expected to fail.
