# two-failures-turn-an-order-away

**Found by** a model-run record of clients' requests on five nodes.

**How it showed.** An order got 503, "no gateway of this order is both active and healthy", while its gateway was authorizing other nodes' orders. Four seconds earlier, one authorization had got a 500.

**Cause, from reading the code.** Two failed requests in a row make a node doubt a gateway 2 s later, unless it sees an authorization meanwhile. A quiet node sends none. Its first trial was due only after 2 s more, so it refused an order although it hadn't tried the gateway for seconds.

**Fix.** A trial is due 2 s after the node's last authorization.

**Cost.** At a low rate, one more order can meet a gateway that makes no authorizations, and wait for its failover.

**Test.** `TrialOrdersTest`.
