# half-renewed-certificate-is-loaded

**Found by** a model-run test of the clients.

**How it showed.** With a new `tls.crt` beside the old `tls.key`, every new connection failed.

**Cause.** Building a TLS context doesn't compare the two.

**Fix.** `CertifiedKey` reads both once, signs with the key and verifies with the certificate. The context is built from what was checked.
The first try passed its unit test, and no real node started: beside Bouncy Castle, Netty gives a key that the JDK can't sign with. So the key is converted first.

**Cost.** A node with such a pair refuses to start, and says why.

**Test.** `RenewalTest.aCertificateWithAnotherKeyIsNotLoaded`.
