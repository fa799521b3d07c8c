# late-copy-replaces-webhook

**Found by** a model-run test of the clients.

**How it showed.** `webhooks add` passed over a frozen node, and printed a secret. The node woke, saw no such webhook in its old view, and made it anew: with another secret, and from a later place, so events were lost.

**Cause.** The new value was worked out from the node's own copy of the settings, and written blind. Two calls that raced did the same with no fault. So did making a key, rotating the callback secret, and pausing a restored cluster.

**Fix.** `DirectoryCommand.Revise` carries the settings that were read, and takes effect only if they still hold. Otherwise the node waits for the newer ones and works the change out again. It then answers from what is stored, never
with a secret that it has just made. Making the change depend on the placement's whole version was simpler, but moves change that all the time in a large cluster.

**Cost.** One new command, which waits for the level of 0.4. Until then only [the request's id](late-copy-undoes-later-command.md) protects these calls.

**Test.** `LateCopiesTest`: `twoCallsThatAddOneWebhookAreGivenItsOneSecret` and `aRepeatIsAnsweredWithTheSecretThatIsSaved`.
