# run-beside-dead-gateway-stalls-checkouts

**Found by** a model-run test on real processes.

**How it showed.** A run piled 6,900 payouts onto a silent gateway. Checkouts there ended up to 115 s after it came back.

**Cause.** The run left that gateway's budget out of its pace, but still drew on it.

**Fix.** A step names the gateways that are down, and a payout for one of them waits in the run, with no call. Others go on.

The first attempt went by the health that orders use. Seed 33 of `two-gateways` then never ended its last run: two lost authorizations had marked a gateway as unhealthy, and only an order clears that. Payouts now go by silence, which a probe ends.

**Test.** `DividedRunTest.nothingStartsAtAGatewayThatIsDown`.
