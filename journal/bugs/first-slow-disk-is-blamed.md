# first-slow-disk-is-blamed

**Found by** seed 2087 of the simulation's suite `no-slow-node`, in a run of the planted bugs.

**How it shows.** All disks slow down within a second, and the first node counts as impaired, though shared trouble should impair none. It gives up its leaders and fails `/readyz` until it has recovered, which takes 5 s or more. No answer is wrong.

**Cause.** A node is impaired by the fourth update in a row that finds it alone, 1.5 s after the first. A peer with an idle log times a write only every 1.5 s, needs two readings, and tells of them in its next answer to a ping.

**It is open.** By that arithmetic the wait must be about 2 s longer, so we tried `OutlierDetector.CONFIRM_MS` at 4 s. All ten seeds of the test then passed, as did 30 each of `slow-node`, `slow-follower` and `node-health`.
It was undone: every node that is really slow, full or cut off from the gateway would keep its leaders for 2 s longer than the manual promises, and that is the commoner fault. Telling the two apart sooner takes faster readings from idle peers, which wasn't built.

The same seed hid that the planted `work-counts-as-wait` was no longer found, since a second rule also excuses a busy node. It now takes both rules away.

**Test.** `SharedSlownessTest` is expected to fail. Five of its ten seeds show the bug.
