# changing-settings-block-a-take-over

**Found by** a fresh seed, `take-over` 9300002. [The check of the archive's end](archive-tail-loss-is-unseen.md) caused it.

**How it showed.** The take-over of a running cluster that was splitting shards refused, and said that a placement was missing from the archive. Nothing was missing, and nothing had been sealed.

**Cause.** A reading takes the newest placement first, and the nodes' heads later. A head that named a newer placement passed for proof of a loss, although the cluster had only stored one meanwhile. That happened in all eight readings.

**Fix.** While the cluster may be running, the store is asked again whether it has that placement by now. After the seal the first answer still counts alone.

A model-run test then saw a drill keep a placement from before a new gateway, and show that gateway's sale under a made-up name. So a reading now starts again if a gateway was added meanwhile, as it does for a split.

**Cost.** Two more reads for each such head.

**Test.** `ChangingSettingsTest`, whose two tests fail without these fixes.
