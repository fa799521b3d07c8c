# refused-refund-goes-out-later

**Found by** a model-run test of the clients.

**How it showed.** `checkout refund-all` gave a frozen node 5 s, got 409 `checkout_not_completed` from the next, and exited 1 as refused. The order was then captured, the node woke, and the order was refunded in full.

**Cause.** The client took every 409 and 422 for a refusal of all copies. Several depend on state that passes.

**Fix.** `Reply` lists the codes that are final. After an attempt that may have arrived, any other refusal is `OutcomeUnknown`, and exits 3; so is a code that the client doesn't know. The 422 for a zone got a code of its own,
since such a node may join. Saving the refusal under the id was no option: the manual lets that id succeed later.

That helps only callers who use the Java client. So a reactor that has stood still for 3 s also answers 503 to writes for its next second of running (`Wakefulness`). The lease on keys couldn't do that job: it can be renewed before the
sockets are read, and the admin key needs none.

**Cost.** Some refusals exit 3 where they exited 1. A node takes writes again a second later after a long stall. A timer four times a second on each reactor.

**Test.** `TessalyTest.saysWhetherAWriteMayHaveBeenSaved` and `LateCopiesTest.aNodeThatWakesRefusesTheWritesThatWaitedForIt`.
