# take-over-from-copy-leaves-old-nodes-paying

**Found by** a model's reading of the manual and the journal. **Fixed.**

**How it showed.** A take-over of a copy of the store went live at once, while the old nodes never saw its seal. After any restore that lost history, nothing checked that they were stopped.

**Cause.** Only the manual asked for it.

**Fix.** After any take-over, no money moves until every gateway refuses the old keys, or the operator says that the old nodes are destroyed (`OldNodes`). A promotion to `live` needs that proof, and
compares the feeds only after it, when the old nodes can add nothing. A recovery writes nothing to a gateway, so it may begin without the proof, and its resume waits for it. The cost is a change of keys, or one flag, in each take-over.

**What 0.6 did.** A take-over from a copy gets 409 `may_be_copy` from `promote`, until the operator chooses `--recover` or `--no-recover`. A copy is known by its address, or by the time at which the store took in the cluster's first object:
a file's status time, which no tool can copy, or an object's `LastModified`. After a recovery, [payouts wait](../recovery.md#refusing-in-both-histories) until the gateways refuse the old keys, or the operator says that the nodes are destroyed.

A mistyped key passed for a revoked one, since a gateway refuses both. Nodes now keep each key that they use in the settings, sealed under the cluster secret (`UsedKeys`), and a restored cluster tries those too.

**A wrong guess:** that a copy at the same address can't be told from the store. Its bytes can't.

**What that left.** A volume's snapshot or a provider's replica keeps those times. It equals the store of a cluster that was lost when it was taken, so [the same proof](archive-tail-loss-is-unseen.md) holds, unless a payment of the old nodes is in the feed.
`promote` refuses to guess if the archive's last write is over ten minutes old, so only a younger one passes.

**Two attempts for 0.6.** A build made that limit zero, which ends the bug by refusing every plain `promote` of a lost cluster. The regression script `standby-confirms-what-a-restore-drops`, which follows the manual's three steps, then got no promotion.

In a second build the take-over dialled the old nodes once its seal was 15 s old, and `promote` refused to guess if two still listened. The test below still failed, since its old nodes pay and are then lost. Nodes that the operator can't reach look the same.
It also refused 2 of the 19 seeds of the take-over suites, whose store was the true one: a node that is frozen or lacks the store is fenced, but listens like one that pays.

Both were attempts to infer what the gateway can state. The first was right, and was undone only to keep a script working.

A key that the old nodes got after the backup is known only to the operator, so nothing can check its spelling. Nor can the keys on record be read under another cluster secret.

**Test.** `CopiedArchiveTest` and `OldKeysTest`. The suite `trailing-stories` has a recovery without the proof.
