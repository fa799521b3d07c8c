# renewal-stalls-gateway-calls

**Found by** a model-run test, with a gateway that allows 100 streams on a connection and takes 200 ms for a handshake.

**How it showed.** Every 30 s, under a steady load, authorizations waited for up to a second. It showed in three runs of five.

**Cause.** A client dialled one successor for all its old HTTP/2 connections, and retired them all once that one had heard the server. Connections that a burst had opened together were old together,
so 1,500 open calls were left with 100 streams, and the pool had to grow again while calls waited. [An earlier benchmark](../dialling-ahead.md) had missed it, since its connections held 1,000 calls each.

**Fix.** Each connection is dialled for a named predecessor, and retires only that one. An old connection goes without a successor only if the others would have carried the last five to ten seconds' calls with an eighth to spare.
That is how the pool still shrinks after a burst. HTTP/2 connections now also grow old at a random time between 20 and 30 s, as those of HTTP/1.1 did, so their handshakes are spread.

That alone passed one run and failed the next, on crowded CPUs. Sixteen connections held 1,500 calls with little to spare, and calls that waited were reckoned at 1,000 to a connection, so a renewal's dial passed for all the growth that they needed.
A client now keeps a twelfth of its streams spare, and reckons by what the server allows. That also replaces a busy connection as soon as the server asks to close it.

The test then passed five times running, with 22 to 40 ms at p99 from the save to the gateway. It passed five more on two CPUs beside a full build, with 61 to 117. In one more run, with counters in the client, no call waited for a connection once the pool had grown.

**The other pools.** Webhooks and Stripe's connector use the same client. An HTTP/1.1 connection, the store's included, carries one call, and is replaced by itself. Connections between nodes, and those of the Java client, have no greatest age.

**Cost.** A connection lasts 25 s on average, where it lasted 30. A busy node has about a twelfth more of them, which by the profile costs a checkout about 1 µs. After a burst the spare ones stay for up to 10 s longer.

**Tests.** `MovedServerTest.oneSuccessorRetiresOneConnection`, and `StreamForecastTest` for the spare streams, the server's limit and the shrinking.
