# certificate-of-another-authority-is-loaded

**Found by** a model-run test of the operator's tools. It is **open**: no fix has been tried, and it has no test.

**How it shows.** A renewal from another authority is copied without its `ca.crt`. The nodes load it, and a peer that is restarted can't rejoin.

**Cause.** `Identity.checked` checks the key and the dates, but not that the chain for peers leads to the folder's `ca.crt`.
