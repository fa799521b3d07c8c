# search-misses-a-pending-spare-void

**Found by** a model-run test's record of clients.

**How it showed.** The gateway answered a spare hold's void with 202. For 10 s a search by that void's id found nothing, and said `"complete": true`.

**Cause.** [Its id was saved](search-misses-a-spare-hold.md) only from a decided answer.

**Fix.** A pending answer's is saved too.

**Test.** `SecondGatewayTest.andItsVoidWhileThatIsPending`.
