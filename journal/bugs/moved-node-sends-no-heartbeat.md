# moved-node-sends-no-heartbeat

**Found by** 2 of 460 fresh seeds of the suite `new-addresses`. **Fixed.**

**How it showed.** A node with a replica of the directory came back at a new address, and never got ready. The same befell a replaced node whose replacement had died.

**Cause.** The directory's leader sent to the listed address, so the node's own replica saw no leader. The router then sends nothing to that shard, not even the heartbeat that would have given the new address.

**Fix.** While a node is listed at another address, its router looks for the directory's leader, whatever its own replica sees.

**Cost.** None.

**Test.** `NamesakeTest.aReplacedNodeGetsItsNameBackOnceItsReplacementHasDied`.
