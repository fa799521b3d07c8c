# console-focus-moves-to-another-row

**Found by** a model-run reading of the console.

**How it showed.** With the focus on one break's button, a newer break arrived at the top of the list. Enter then opened the dialog of another break.
An unknown row's dialog also began on "It moved no money", so a reason and Enter resolved it that way for good.

**Cause.** A refresh matched old and new elements by position, and gave the focused button its neighbour's handler.

**Fix.** Rows, holds and buttons carry a key, and an element is kept only for the same key. Others are moved round the focused one, since a moved element loses the focus.
A list of several choices starts on none.

**Test.** `console/test/failures.js`.
