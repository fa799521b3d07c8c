# search-misses-waiting-payments

**Found by** a model's reading of public bug reports on other products.

**How it showed.** A search for the gateway's id of a challenged authorization, or of a pending capture or refund, found nothing and said `complete`.

**Cause.** A step gets its operation's id only when it ends. A challenge's id was saved but not indexed, and a pending call's is only in its leader's memory.

**Fix.** Challenges are indexed, and a search by operation also asks each leader for a pending call with that id.

**Cost.** One more read of each checkout shard, which goes through its open calls. A new leader knows an id again only after its first answer from the gateway.

**Test.** `WaitingPaymentsTest.aSearchFindsAnOperationThatIsNotDecided`.
