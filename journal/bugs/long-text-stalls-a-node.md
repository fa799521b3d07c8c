# long-text-stalls-a-node

**Found by** a model-run test of the fix of [routes-store-unchecked-texts](routes-store-unchecked-texts.md), which caused it. No release has it.

**How it showed.** One write with 60 kB of ids in a text stopped a reactor for 10 to 20 s, and other clients' checkouts got 503 or 504.

**Cause.** `StoredTexts` searched a text before any handler had limited its length, and that search is quadratic.

**Fix.** It first refuses an undeclared text or name of over 255 characters. None is valid at that length.

**Cost.** None.

**Test.** `StoredTextsTest.aLongOneIsRefusedBeforeItIsSearched`.
