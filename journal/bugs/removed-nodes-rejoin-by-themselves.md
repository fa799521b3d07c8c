# removed-nodes-rejoin-by-themselves

**Found by** a model-run test of reshaping.

**How it showed.** Three removed nodes stalled for 6 s, and came back as active members. They were given shards again, and deleting their data, as `cluster remove` had allowed, left confirmed checkouts unreadable.

**Cause.** The directory forgets a removed node once it is silent, and admits any unlisted node that sends a heartbeat. A thawed process looked like a new one.

**Fix.** A heartbeat says whether the node may join, which it may not once it has been a member in this run of its process (`Tenure`). The directory decides, since a thawed node beats before it hears any news. Only a placement from after the directory's first answer counts, or a restarted node's old folder would keep it out. A member that starts and can't reach the directory for 5 s also stays out, since it may have been removed meanwhile.

**Cost.** One byte in a heartbeat, from level V0_4 on. A removed node that is started while the directory is out of its reach must be started once more, and `/readyz` says so.

**Test.** The suite `removed-nodes`, with the planted bugs `removed-node-rejoins` and `cut-off-start-rejoins`. The limit was 10 s at first, and one seed of 60 failed: the router was still resending an earlier heartbeat. The `moves` suite had relied on the bug, so its operator now restarts a forgotten node.
