# damaged-index-spreads-to-every-replica

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** Under a disk budget, one sector of one node's index went bad, and the two other machines were replaced in turn. A completed order then got only 503. The shard's replicas stopped 50 times a minute, and `cluster status` exited 0.

**Cause.** A run of the index was sent as raw bytes, and opening it checked only its header and filter. Nothing else read a page until a look-up or a merge needed it. A replica that met the bad page dropped its index, and copied the same page from a peer.

**Fix.**

- The sender checks each piece. If one is damaged, it repairs its own index.
- The taker checks each piece too, since the sender may be of 0.7.0. It then asks the next peer, and at last fetches the segments for their keys.
- The scrubber reads 256 KiB of the index every two seconds, and as much of the checkpoint. A quiet shard also takes a checkpoint every hour, since nothing reads its log before a restart.
- A peer's outline is checked whole before it is taken.

**Cost.** A copied index is read once more at each end, from the page cache. A replica whose index is damaged stops until it has another, even if only the scrubber has met the damage.
If all replicas have the same bad page from 0.7.0, the shard waits while they fetch its evicted segments.

**What lost.** Mending the one run while the replica serves would avoid that stop. But replicas merge at different bounds, so a peer's runs must be cut at both ends, and runs that are built from segments need merges of their own. It wasn't built.

**Tests.** `KeyIndexTest.damageAnywhereInARunIsNeitherLentNorAdoptedAndTheScrubberFindsIt`, and two stories of `mended-files`, which find the planted bugs `index-never-scrubbed` and `checkpoint-never-scrubbed`.
The first test also passed with a sender of 0.7.0, and on folders in which 0.7.0 had already spread the sector to all three replicas.
