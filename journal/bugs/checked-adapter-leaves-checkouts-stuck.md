# checked-adapter-leaves-checkouts-stuck

**Found by** a model-run test of the clients.

**How it showed.** An adapter left `captures` out of an authorization that had none, as many JSON libraries do. `check-gateway` passed it. A checkout whose capture requests were lost never ended.

**Cause.** The check read a missing array as an empty one, and the node as a malformed answer.

**Fix.** The check fails such an adapter, and one that leaves `operations` out. The node doesn't take the array for empty, since an adapter that never lists captures would then have them made twice.
It logs a warning, and goes on as if the profile had `lists_captures` false.

**Cost.** That node's captures in doubt wait as refunds do, until it restarts.

**Test.** `CarelessAdapterTest.anEmptyListMustNotBeLeftOut`, and `HttpGatewayTest.capturesAreSearchedForOnceAnAuthorizationLacksTheirList`.
