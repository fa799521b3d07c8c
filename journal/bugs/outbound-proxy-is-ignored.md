# outbound-proxy-is-ignored

**Found by** a model-run test. **Fixed.**

**How it showed.** Nodes that could reach the outside only through a proxy delivered no webhook, whether the variables or the JVM's properties named it.

**Cause.** `Dialer` never asked for a proxy, and the store's client had the SDK's support turned off.

**Fix.** Both ask the JVM's `ProxySelector`, to which `Proxies` adds the variables. See [addresses](../addresses.md).

**Test.** `ProxiesTest`, `MovedBucketTest.aStoreThatOnlyTheProxyKnowsIsReached`.
