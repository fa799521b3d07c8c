# node-that-trusts-only-its-peers-wont-start

**Found by** a model-run test of the fix of [certificate-of-another-authority-is-loaded](certificate-of-another-authority-is-loaded.md), which caused it.

**How it shows.** Three nodes have self-signed certificates, and each `ca.crt` lists only the other two. That ran on 0.3.0. Now a node exits at its start, and names the cause.

**Why it stays.** The manual has always asked for a certificate from the folder's `ca.crt`, and a node can't see what its peers trust. Add each node's own certificate to its `ca.crt`, which a test showed to work. The changelog has the step.

**Test.** `RenewalTest` shows the refusal.
