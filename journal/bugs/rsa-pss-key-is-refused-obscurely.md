# rsa-pss-key-is-refused-obscurely

**Found by** a model-run test of 0.5.0.

**How it showed.** A certificate for an RSA-PSS key was refused with a message that didn't name the cause.

**Cause.** Netty's reader of keys doesn't know that type.

**Fix.** The error names the type, and those that work. Such keys stay unsupported.

**Cost.** None.

**Test.** `RenewalTest.anRsaPssKeyIsRefusedByName`.
