# certificate-beside-its-key-is-refused

**Found by** a model-run test of 0.5.0.

**How it showed.** A PEM file with a certificate and its RSA key was refused.

**Cause.** The JDK read the key as a certificate.

**Fix.** `Trust` leaves keys and parameters out.

**Cost.** None.

**Test.** `CombinedPemTest`.
