# Copies from before a switch of the archive passed for up to date

**Found by** a model-run test on real processes. Release 0.7.0 has it too. **Fixed.**

**How it showed.** Every node's folder was copied under a synchronous archive. The archive was then told to trail, and later to wait again. All nodes started on the copies and served: 20 confirmed orders read 404, and a seller was paid twice.

**Cause.** A switch begins a new epoch. The replicas compared their logs only with the epoch that their own old settings named, where the log ends at the switch. Since that was synchronous, nothing else was checked.

**Fix.** A starting replica lists the store's epochs. If there is a later one, the directory compares its log with that one's too, and every other shard waits until the settings have caught up.
Halting those at once would raise a false alarm on a node whose settings are only a moment old.

**That wasn't enough,** as a model-run test of the fix showed. A switch while the store is down leaves no later epoch there, and after a replacement the directory still started, with a revoked key.
So no archive vouches for copies any more: if most folders are copies, the shard halts, as it does without an archive. A node on a copy also takes no stored key until the directory itself confirms its settings. The epochs still show snapshots from before a switch that the store recorded.

**Cost.** One more listing for each shard, at a start that asks the archive. Copies that are current now need an operator's word under a synchronous archive too.

**Left.** An operator can still give up a trailing archive and accept the loss. The cluster then uploads to its old epoch, and a restore would take the later one, until the archive is replaced.

**Test.** `ArchiveFloorTest.disksFromBeforeASwitchServeNothingAndARestoreHasAll`, and `fileCopiesFromBeforeASwitchThatTheStoreMissedServeNothing`.
