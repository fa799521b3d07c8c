# run-at-two-gateways-never-reaches-its-pace

**Found by** a model-run test on real processes. [The payouts' queue](payouts-overdraw-a-gateway.md) and the runs' slow start caused it, so 0.5 didn't have it. **Fixed,** for distant nodes by [allowances](../allowances.md).

**How it showed.** A run at two healthy gateways paid 6,000 sellers, beside three single payouts a second. Release 0.5 took 12 s with nodes 20 ms apart, and 17 s at 100 ms.

**Causes and fixes.** Each figure is one run on four shared cores, in payouts a second, with the fixes above it too.

| Cause | Fix | 20 ms | 100 ms |
| --- | --- | --- | --- |
| | None | 60 | 8 |
| A step's calls were counted on where the last ones had gone. When the run changed gateways, those counts piled up at the old one, and stopped it for 2 s | They don't add up | 75 | Not run |
| Each step waited for the queue's front and a reading of all shards | One reading serves the steps of 300 ms | 117 | 7 |
| The slow start faded during those waits, and between a node's turns | Such a run's peak fades in 30 s | 175 | 16 |

**Cost.** A single payout that names no gateway can wait 300 ms longer beside such a run.

**What 0.6.0 left.** The shards take turns, a step has [30 payouts](idle-gateway-slows-a-run.md) while one gateway gets none, and the next counts only once that one is committed. At 100 ms the run also waits for single payouts, a quarter of which got 503.
A run that names its gateway took 9 s there.

**Test.** `RunPaceTest`, which failed without these fixes.
