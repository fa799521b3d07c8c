# A stale deadline looked up a record that may have left the disk (fixed)

The suite `attempts` found it, when a change made its seeds play other runs. It wasn't seen on real processes.

A checkout was parked at a challenge, and then again for another card, with an earlier deadline. A split took it away, so no later record
hid the second one, which may leave the disk once it is due. The command that took the first deadline looked the checkout up before it asked
whether the shard still owns it. No command may wait for the store.

`ParkedSagas.takeDue` now asks first. Every command's result is the same, and it saves a look-up.
`ParkedSagasTest.theStaleDeadlineOfASagaThatWasSplitOffReadsNoOtherRecord` shows it.
