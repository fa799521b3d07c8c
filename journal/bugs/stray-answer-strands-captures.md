# One stray answer left a node's captures to an operator

**Found by** seed 64 of the suite `broken-bounds`. No release has it.

**How it showed.** A proxy answered the read of an authorization with that authorization's own first answer, which lists no captures. Three checkouts at that node then never ended, since their captures had stored an error.

**Cause.** One such answer made the node take the gateway for one that lists no captures, until its restart. That used to cost only a search. Since [such a capture gets no second key](hidden-pending-capture-is-made-twice.md), it costs an operator.

**Fix.** The same authorization must lack the list in two reads in a row. The first is no answer, as before.

**Test.** `HttpGatewayTest.capturesAreSearchedForOnceAnAuthorizationLacksTheirListTwice`, and that seed.
