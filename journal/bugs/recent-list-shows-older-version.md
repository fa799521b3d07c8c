# recent-list-shows-older-version

**Found by** a model-run test under load.

**How it showed.** `/v1/recent-checkouts` showed a checkout without its refunds, at a lower `version` than a read had shown.

**Cause.** The leader kept each checkout as it was when it finished.

**Fix.** It keeps the ids, and reads them when asked. Those that a split has given away are left out.

**Cost.** Up to 50 look-ups for each shard and call.

**Test.** `console/test/true-words.js` compares the list with a read, in its test of late failures.
