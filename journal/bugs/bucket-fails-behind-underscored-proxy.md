# The archive ignored a proxy with an underscore in its name

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** Behind `egress_proxy`, webhooks arrived, but `archive enable` dialled the bucket directly and failed without naming the proxy.

**Cause.** Four HTTP clients each asked the JVM for the proxy and its password in their own way. The bucket's client turned the answer into a `URI`, which has no host if the name has an underscore, and the SDK took that for no proxy.
The commands sent no password at all, and [nor did the spans](spans-lack-the-proxys-password.md).

**Fix.** `Proxies.toward` gives every client the host, port and login. The bucket's client gets them through Apache's route planner, so no `URI` is made. The JVM's `Authenticator` is no longer used.

| Also considered | Why not |
| --- | --- |
| Apache's own planner and credentials, which ask the JVM | They wait for a 407, so each upload to an `http` store would be sent twice |
| An `Authenticator` for the commands | The JDK's client then also handles a node's own 401, which the commands must see |
| Tunnel the bucket's plain `http`, as the gateway's is | Proxies that work today would have to allow `CONNECT` to another port |

**Cost.** The proxy is chosen for each dial and each call to a bucket, and no longer once for a client. Nothing is added to a payment's call. The module `cluster` now depends on `http`.

**Test.** `BucketRoutesTest.aProxysNameMayHaveAnUnderscore` and `AdminClientTest.theProxyGetsItsPassword`.
