# A healthy `up` first printed a `ConnectException`

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** If the nodes took over five seconds to listen, the line about waiting named the exception, which read like a failure.

**Cause and fix.** The JDK gives a refused connection no message, so `AdminClient` printed its class. It now says that the node takes no connections, or that its name is unknown. That costs nothing.

**Test.** `AdminClientTest.aNodeThatHasYetToListenIsDescribedInWords`.
