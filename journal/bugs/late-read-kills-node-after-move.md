# late-read-kills-node-after-move

**Found by** a model-run test of the sagas.

**How it showed.** A node exited during a drain, while shoppers' challenges were running out.

**Cause.** The gateway's answer to a last read came after the shard had moved away, and `WaitingShoppers` looked the checkout up in a history that was closed.

**Fix.** `Leader.ifLeading` runs a callback only during the term as leader, and turns damage into a repair. Every callback of `engine` and `backoffice` was read for a way to the history. Those that had one use it: the shoppers' reads, both when they leave the queue and when they are answered, and the ledger's acknowledgement, which can release a waiting read.

**Cost.** None.

**Test.** The suite `late-look`, with the planted bug `late-look-unguarded`.
