# A checkout on 24 nodes takes more than 16 packets

**Found by** a model's reading of the suites' history. **Open.** It costs only network and CPU.

**How it shows.** `packets-24` once allowed 16 packets a checkout, and now allows 20. Two seeds need 18.7.

**Cause.** The nodes hold packets back for less time, so that a checkout waits less. [Each pace that was tried](../packets.md) and that got below 16 added over 40 ms at p99, which the same suite forbids. No other way was tried.

**Test.** `PacketCountTest` is expected to fail.
