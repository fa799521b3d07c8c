# spare-hold-searches-starve

**Found by** a model's reading of `SpareHolds`.

**How it showed.** In the simulation, 1,800 checkouts were watched closely at a gateway whose search was behind. An older checkout's later search never ran, so its spare hold stayed on the card.

**Cause.** Later searches got only what the close watches left of a pass. A watch that found no room also lost its turn, and later searches at a full gateway could use up the pass of all others.

**Fix.** Later searches go first in every tenth pass. Within each kind the longest due go first, and one without room keeps its turn and isn't counted.

Our first two tests put 30 and 100 watches under a rate of 6. Neither starved the youngest, so the lost turn is known from reading only.

**Cost.** A close watch can wait one second more in ten.

**Test.** `SpareHoldsTest.watchesThatGoOnStarveNoLaterSearch`.
