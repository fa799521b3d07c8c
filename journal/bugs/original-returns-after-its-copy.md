# original-returns-after-its-copy

**Found by** a model-run test that moved a node to a new volume with `cp -a`, and later started it on the old one. **Fixed.**

**How it showed.** The copy caught up, a second node died, and the copy helped to commit twelve holds. All nodes then crashed. The
original folder came back beside the second node, `start-without` exited 0, and the holds read 404.

**Cause.** The copy had its original's id, so the peers saw no other folder in that slot, and the original's seal was whole. The second node
had died before the copy announced its position, which it does only once all its shards have caught up.

**Fix.** A folder whose seal doesn't fit chooses a new id. Like any new folder, it announces that only once its verdict is to start, so putting
the originals back still ends a halt on copies.

**Test.** The suite `copies`, whose seed 11 finds the planted bug `copy-keeps-its-id`.
