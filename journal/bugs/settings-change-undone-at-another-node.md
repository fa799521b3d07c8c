# settings-change-undone-at-another-node

**Found by** a model-run test of the clients.

**How it showed.** With no fault, a webhook was given a new secret at one node, and then a new URL at another, which brought the old secret back. Revoking a key that had just been made got 404, and the key worked on.

**Cause.** Both calls went by the node's own copy of the settings, which gossip brings later.

**Fix.** The webhook's is that of [late-copy-replaces-webhook](late-copy-replaces-webhook.md). A revocation takes the same way, so only the directory says that there is no such key.

**Cost.** Revoking an unknown name takes a commit.

**Test.** `LateCopiesTest.aKeyThatAnotherNodeHasJustMadeIsRevoked`, and that entry's.
