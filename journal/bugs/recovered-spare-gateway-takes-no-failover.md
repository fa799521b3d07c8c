# recovered-spare-gateway-takes-no-failover

**Found by** a model-run test on real processes.

**How it showed.** A gateway that was every order's second choice answered 503 for three seconds. It then read as unhealthy for good. When the first choice went silent, nine open orders waited there for over a minute.

**Cause.** Only an authorization cleared that doubt, and only a new order that reached the gateway was a trial.

**Fix.** The doubt lapses once a gateway that answers has been asked for no authorization for 20 s. It is then as good as one that was never tried.
Letting a failover be the trial would have left the alert on, and would move orders for good to a gateway that is known to fail.

**Cost.** With fewer orders than one in 20 s on a node, a gateway that fails only authorizations reads as healthy between them, and each waits about 2 s longer before it fails over.

**Test.** `SecondChoiceTest`.
