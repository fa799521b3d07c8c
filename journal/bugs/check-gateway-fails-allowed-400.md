# check-gateway-fails-allowed-400

**Found by** a model-run test of the clients.

**How it showed.** An adapter answered a used key with another body by 400, which the protocol allows. `check-gateway` failed it.

**Cause.** The check wanted exactly 422.

**Fix.** It takes 400, 404 and 422, as a node does, and likewise for a bad amount.

**Cost.** None.

**Test.** `CarelessAdapterTest.anyOfTheStatusesOfARejectionPasses`.
