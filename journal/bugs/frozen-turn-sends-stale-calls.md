# frozen-turn-sends-stale-calls

**Found by** `FailingNodeIT`, which failed once on a busy machine: a deposed leader's node made 21 calls after it woke, where 2 are allowed.

**Cause.** From reading, since that run didn't record which calls they were. Over HTTP/2, the calls of one turn of the loop share a write at its end. A freeze anywhere in that turn sent them all on waking, however long it had lasted.
They had their keys, so the gateway made nothing twice unless the freeze outlasted those.

**Fix.** A write that comes over a second after its first request was decided isn't made: the connection is closed. That is the second that a request may wait for a connection, which the margins already allow for.
A freeze between that check and the write itself still lets it out.

**Cost.** After such a stall the connection's other open calls lose their answers too, and are repeated under their keys.

**Test.** `HttpClientTest.aRequestThatAFrozenLoopHasYetToWriteNeverLeaves`. `FailingNodeIT` is unchanged.
