# advice-after-cut-move-loses-checkouts

**Found by** a model-run test of leads from reading the code.

**How it showed.** After [a power cut in a move](power-cut-in-a-move-halts-shards.md), the log advised `--accept-data-loss`. Confirmed checkouts then got 404, though the old host was up and had them.

**Cause.** The same: nobody asked the old host after a restart.

**Fix.** The shard no longer halts there. If it must, because more disks are lost, the new host has taken the old host's entries first. If the old host is down, the advice starts with starting it.

**Cost.** See the other bug.

**Test.** `cut-moves` and `five-cut-moves`. With the planted `heir-asks-once`, a saved checkout reads as 404 at seeds 1 and 2.
