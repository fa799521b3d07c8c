# test-times-the-gateways-start

**Found by** a build that failed, on code that had passed before. It is a fault of a test, not of the product.

**How it showed.** `ReconcileIT.aGatewayThatStartsANewFeedRaisesNoBreak` kills the simulated gateway, starts it, and gives a checkout 10 s. Once the checkout was still `pending`.

**Cause.** The 10 s began when the gateway's JVM was forked, while the simulation's tests filled every core. In 20 repeats on four busy cores, that JVM took 2.9 to 7.9 s to answer.
The checkout was authorized 0.1 to 3.7 s after that, within the longest pause between two tries, 4 s. The first guess was that the new feed failed the gateway's identity check; none of the 20 showed that.

**Fix.** The checkout is still sent while the gateway is down, and still gets 10 s, which now count from the gateway's first answer.
Other tests of real processes have such limits too, so the simulation's tests run at the lowest priority.
