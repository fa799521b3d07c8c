# console-counts-a-failed-capture-as-remaining

**Found by** a model-run test of the console.

**How it showed.** After one leg's capture had failed late, "Give back all" always said that more remained by now.

**Cause.** Its last check read the plain checkout, where that leg is still `captured`.

**Fix.** It [reads the timeline](console-gives-back-more-than-it-shows.md), as the page does. Lists still show what was sold, before any late fact.

**Cost.** None.

**Test.** `console/test/remainders.js`.
