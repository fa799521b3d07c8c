# client-returns-to-a-frozen-node

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** Twelve threads shared a Java client, and one of three nodes was frozen. For 7 s in every 19, they made 0 to 30 orders a second in place of 108.

**Cause.** A node that failed rested for 10 s, and then got its usual share of calls. Each of those waited for a whole timeout, so soon every thread was waiting there.

**Fix.** A node that timed out gets no calls until it has answered a probe, which is sent after each rest and which no caller waits for. It is still tried when all others have failed too.
Letting one real call be the probe would have held one shopper for a timeout in every rest. A node that refuses a call or a connection costs no time, and needs no probe.
In one repeat, the threads made 108 to 127 orders in every second from the tenth on.

The first timeout still held them all, for about 5 s. So a node that has had two calls and 50 ms since its last answer is passed over while another hasn't. Choosing the node with the fewest open calls would have ended the routing to owners.
The cost is a forwarded call now and then, when an owner has only long waits open.

**Test.** The client's `NodesTest`.
