# After a long restore, a leg was captured again though the list or the feed had its first capture

**Found by** a model-run test of the fix for [captures after an old backup](restore-strands-unlisted-captures.md), on real processes.

**How it showed.** The lost cluster captured a leg. That stayed pending, and the search missed it when the checkout's record was read. The capture then came onto the operator's list, or got its row in the feed.
The shop made it again, the gateway had forgotten the key, and the leg was captured twice.

**Cause.** A checkout's record was read once. We took it that a checkout finds a listed capture by itself, which holds only if it has that call open.

**Fix.** A listed capture, or a capture's row that the books lack, puts its checkout in doubt again. It then takes no request until its record shows that capture. The client must confirm it again afterwards.

A checkout that has another call open isn't read again, since one in doubt may have no call under way. So the gateway is searched before every capture of a hold that needed confirming, also after the finish.

**Test.** `ForgottenKeyTest.aHiddenCaptureThatTheListOrTheFeedShowsLaterIsNotMadeAgain`, and the test after it.
