# Most commands still sent the proxy no password

**Found by** a model-run test of the fix for [the other clients](bucket-fails-behind-underscored-proxy.md), on real processes. **Fixed.**

**How it showed.** `backup` worked behind a proxy with a password, but `balance`, `keys` and `pause` got 407. With a SOCKS proxy they printed a stack trace.

**Cause.** Commands call nodes in two ways, and that fix changed only `AdminClient`. The rest go through the Java client, which knows nothing of the product. We had taken it for a library that only users call, and had run no command behind such a proxy.

**Fix.** A `Connection` can be told how to begin a request, and the commands give it the same function that `AdminClient` uses. The simulated gateway's controls use it too.

**Cost.** One more constructor of the Java client.

**Test.** `NodeAccessTest`.
