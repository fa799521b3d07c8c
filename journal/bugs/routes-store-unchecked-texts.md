# routes-store-unchecked-texts

**Found by** a model's reading of the routes, after [capture-id-stores-card-number](capture-id-stores-card-number.md).

**How it showed.** Each handler had to remember to check its texts for card numbers. The routes that 0.5 added forgot it,
and nothing would have noticed the next one. A verification's id was still unchecked.

**Cause.** A text was taken unless its handler refused it.

**Fix.** `StoredTexts` stands before every write, and refuses a card number in its path, its query, or any name or string
of its body. A route declares the texts that it judges itself. Those are the ones that an earlier release may have saved, that
have a rule of their own, or that another system chose, such as a URL or a secret. One rule with no exceptions would refuse
the repeat of a saved order, and lock out a seller who has such an id.

**Cost.** A write's body is parsed twice, except for orders, captures, and refunds, which declare all of it. Callbacks aren't checked.
The rule waits for the level of 0.6.

**Test.** `StoredTextsTest` goes through the table of routes and the OpenAPI document. It fails for a declared field that has
neither a sample call nor a line in its list of fields that are taken as given.
