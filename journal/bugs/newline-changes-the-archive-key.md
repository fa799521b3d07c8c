# newline-changes-the-archive-key

**Found by** reading the code. **Fixed.**

**How it showed.** Nodes whose secret came from a file had a newline at its end. A restore with the same secret from a shell said only that the key was another.

**Cause.** Every byte of the secret counts. Trimming it now would lock such clusters out of their archives.

**Fix.** Nodes encrypt under the secret as it is given, and open the archive and stored secrets under it with or without a
newline. The first fix only said so in the error, and stored secrets stayed shut. `TPAY_WEBHOOK_SECRET` may end in one too.

**Cost.** None. Running nodes must still agree on every byte, since a node of 0.5 checks its peers so.

**Test.** `EncryptedStoreTest.butANewlineAtTheEndMakesNoOtherKey` and `SealTest`.
