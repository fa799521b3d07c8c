# Clocks that stood still during a stop were believed

**Found by** a model's reading of [the time of day](../cluster-clock.md), and shown in simulation. **Fixed,** unless the gateway is silent at the start.

**How it showed.** Machines with no clock battery go on from their last time. After an hour's stop the cluster served at once, an hour behind. It would date entries too early, and take old keys for young ones.

**Cause.** A start within five minutes of the last run asked no witness.

**Fix.** Every node already reads each gateway's profile as it starts, and every ten seconds. It now notes the most by which their `Date` was ahead, and saves that with its last time. If a gateway is over five minutes further ahead at the next start,
the node leads no payments until its clock is set, a running peer tells the time, or an operator confirms it.

| Also considered | Why not |
| --- | --- |
| Compare with `Date` alone | One adapter whose clock has long been wrong would make every restart need an operator |
| Take the gateway's time | If that clock jumped during the stop, holds would be voided and funds released early |
| Wait for `Date` without limit | A restart beside a gateway that is down would serve no reads, and take no orders |

**What is left.** The node waits two seconds for a `Date`, and then believes its clocks. Those stay behind until they are set, which is then followed as any step.

**Cost.** After a restart of all nodes, no shard is led before the first answer of a gateway, or two seconds of its silence. A gateway whose own clock jumps ahead just while all nodes are down makes them wait for `confirm-time`. No call is added.

**Test.** `UnwitnessedTimeTest.clocksThatStoodStillDuringTheStopLeadNoShardUntilTheyAreSet`, and the test after it for the other side.
