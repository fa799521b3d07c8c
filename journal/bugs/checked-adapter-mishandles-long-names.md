# checked-adapter-mishandles-long-names

**Found by** a model-run test of the fix of [checked-adapter-refuses-long-keys](checked-adapter-refuses-long-keys.md).

**How it showed.** `check-gateway` passed an adapter that didn't pass long keys on, at which a payout was then made twice. It also passed one that cut references short in its feed, and one that declined long ones.

**Cause.** That fix added one check with long names, which never repeated a key, read the feed or demanded a success. All other checks kept their short ones.

**Fix.** Every key and reference of every check is as long as the protocol allows.

**Test.** `CarelessAdapterTest.everyOtherCheckUsesThemToo`.
