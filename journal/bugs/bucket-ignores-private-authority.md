# bucket-ignores-private-authority

**Found by** a model-run test on real processes. **Fixed.**

**How it showed.** `TPAY_CA` had no effect on an https bucket.

**Cause.** The SDK made a TLS context of its own.

**Fix.** It is given the JVM's.

**Test.** `OddBucketTest.aPrivateAuthorityIsTrusted`.
