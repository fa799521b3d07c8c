# starting-node-refuses-good-key

**Found by** a model-run test of the clients.

**How it showed.** A node that was replaced with an empty folder answered a good key with 401, which clients take as final.

**Cause.** A node with no placement counted as up to date, so that `init` with a wrong key got 401.

**Fix.** It answers 503 to every key but the admin's. Only `init` keeps its 401.

**Cost.** None.

**Test.** `StartingNodeTest`.
