# newline-changes-the-archive-key

**Found by** reading the code. **Fixed.**

**How it showed.** Nodes whose secret came from a file had a newline at its end. A restore with the same secret from a shell said only that the key was another.

**Cause.** Every byte of the secret counts. Trimming it now would lock such clusters out of their archives.

**Fix.** The error says when a newline is the only difference.

**Test.** `EncryptedStoreTest.andSaysIfOnlyANewlineDiffers`.
