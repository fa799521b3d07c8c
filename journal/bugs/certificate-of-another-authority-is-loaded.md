# certificate-of-another-authority-is-loaded

**Found by** a model-run test of the operator's tools.

**How it showed.** A renewal from another authority was copied without its `ca.crt`. The nodes loaded it, and a peer that was restarted couldn't rejoin.

**Cause.** `Identity.checked` checked the key and the dates, but not that the chain for peers leads to the folder's `ca.crt`. Nor did it check the names, so one node's files could be loaded by another, with the same result.

**Fix.** A certificate of `--tls` must pass the check that a peer with that `ca.crt` would make, also where clients are shown it. A renewal must also name the node's advertised host, if the one in use does.
That isn't asked at a start, since a node without peers works under any name. A new authority is loaded once its `ca.crt` is there too, alone or beside the old one. A folder that only `--http-tls` names needs no `ca.crt`.

**Cost.** A node whose own `ca.crt` rejects its certificate doesn't start, and says why. It used to start, and be turned away by its peers.

**Test.** `RenewalTest`.
