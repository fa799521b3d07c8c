# A proxy setting that was meant for other programs stopped every command

**Found by** a model-run test of 0.7.0 on real processes. **Fixed.**

**How it showed.** With a SOCKS proxy in `HTTPS_PROXY`, or a socket's path in `NO_PROXY`, even `tpay --version` exited 1.

**Cause.** The variables were checked as the process started, whether or not it would call anything through them.

**Fix.** An entry of `NO_PROXY` that is no range matches nothing. A proxy that can't be used fails the calls that are meant for it, with the variable's name, and a node also logs that as it starts. Such a call never goes around the proxy.

We considered keeping the refusal for nodes. But `up` and `demo` start nodes that call only loopback, on the very laptops that have such settings.

**Cost.** A node with a mistyped proxy now starts, and then can't reach its gateway.

**Test.** `ProxiesTest.anUnusableProxyFailsOnlyItsOwnCalls` and `theVariablesChoose`, `BucketRoutesTest.anUnusableProxyIsNotBypassed` and `AdminClientTest.anUnusableProxyIsNamed`.
