# racing-keys-share-a-name

**Found by** a model-run test of leads from reading the code.

**How it showed.** Two calls made a key of one name at the same moment, with different scopes. Both keys worked.

**Cause and fix** are those of [late-copy-replaces-webhook](late-copy-replaces-webhook.md): each node checked the name in its own copy. The loser gets 409 `name_taken`.

**Cost.** None beyond that entry's.

**Test.** `LateCopiesTest.twoCallsThatRaceForANameMakeOneKey`.
