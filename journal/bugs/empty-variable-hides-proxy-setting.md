# An empty `no_proxy` or `http_proxy` hid the variable in capitals

**Found by** a model-run test of 0.7.0 on real processes.

**How it showed.** A container passed on an empty `no_proxy` beside the `NO_PROXY` of the manual. Events for an internal receiver then went to the proxy, which refused them.

**Cause.** The name in small letters won whenever it was set.

**Fix.** An empty variable counts as unset, as it does in curl.

**Test.** `ProxiesTest.anEmptyVariableHidesNoOther`.
