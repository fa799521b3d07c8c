# first-slow-disk-is-blamed

**Found by** seed 2087 of the simulation's suite `no-slow-node`, in a run of the planted bugs.

**How it showed.** All disks slow down within a second, and the first node counts as impaired, though shared trouble should impair none. It gives up its leaders and fails `/readyz` until it has recovered, which takes 5 s or more. No answer is wrong.

**Cause.** A node is impaired by the fourth update in a row that finds it alone, 1.5 s after the first. A peer with an idle log times a write only every 1.5 s, needs two readings, and tells of them in its next answer to a ping.

**What failed.** By that arithmetic the wait must be about 2 s longer, so we tried `OutlierDetector.CONFIRM_MS` at 4 s. All ten seeds of the test then passed, as did 30 each of `slow-node`, `slow-follower` and `node-health`.
It was undone: every node that is really slow, full or cut off from the gateway would keep its leaders for 2 s longer than the manual promises, and that is the commoner fault.

**Fix.** While a peer's disk is slow, a node times its own eight times a second, and tells the quicker of its last two writes if that is above its median.

**Cost.** Up to eight small syncs a second on a slow node's idle peers.

The same seed hid that the planted `work-counts-as-wait` was no longer found, since a second rule also excuses a busy node. It now takes both rules away.

**Test.** `SharedSlownessTest`. Five of its ten seeds showed the bug.
