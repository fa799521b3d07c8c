# console-hides-the-one-capture

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** At Stripe, the captures of two legs each said "is charged", and charged nothing. The cancel of the
third said that $5 stays with the shopper, and charged $50.

**Cause.** At a gateway with one capture the last leg's decision charges for all. No page read `one_capture`.

**Fix.** A leg's dialog reads the checkout afresh. It says that a capture is only saved, or else states the whole
charge, from the terms that the shard has saved for the other legs. It reads again before it sends, and sends nothing if
another leg was decided meanwhile. A decision in the few milliseconds between that read and the request still gets past,
and the result then states what was captured. A cancel is followed until that capture ends.

**Cost.** Two more reads for a leg's decision.

**Test.** `console/test/stripe.test.js`: the two tests of legs.
