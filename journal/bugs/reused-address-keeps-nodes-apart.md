# reused-address-keeps-nodes-apart

**Found by** a model-run test. **Fixed.**

**How it showed.** Two nodes swapped IP addresses while DNS was stale for 10 s. About half the time the cluster stayed broken, and could read ready.

**Cause.** The handshake named who had answered, but `PeerNetwork.dial` kept the link whoever that was. The JVM also kept the stale record for 30 s.

**Fix.** A link is used only if the answerer's own address is the dialled one. See [addresses](../addresses.md).

**Test.** `PeerNetworkTest.aNodeOfAnotherAddressIsOnlyIntroduced`.
