# console-opens-wrong-currency-or-order

**Found by** a model-run test of the console.

**How it showed.** A USD chargeback's link to its seller opened JPY, with "Pay out JPY". A slow refresh switched the currency back. A search for the shopper `1001` opened another's order `1001`.

**Cause.** Most links named no currency, so the largest balance won. Each refresh wrote its own currency into the address when it ended. The box at the top tried shoppers only if no checkout had the id.

**Fix.** A link to a seller must name a currency, which the type check enforces, and the page keeps to it even if the seller has no such balance. A refresh writes only an address that had none and hasn't changed.
The box looks for a shopper first, and that page also links the checkout with the same id.

**Cost.** One search before a checkout opens from the box.

**Test.** Two of `console/test/true-words.js`.
