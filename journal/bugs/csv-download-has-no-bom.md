# csv-download-has-no-bom

**Found by** a model-run test of the console.

**How it showed.** Excel on Windows garbled `Gebühr 手数料` in a statement or journal that the console had saved.

**Cause.** Without a byte order mark it reads a file in the local code page.

**Fix.** The console's files start with one. The API's pages and `--csv` don't: programs read those, and many would take the mark for a part of the first column's name. Adding it only to a file that needs it would break them
on the first accent, long after their tests had passed.

**Test.** `console/test/back-office.js`.
