# restore-times-out-failed-challenge

**Found by** a model's comparison of each field of 1,900 finished orders before and after a simulated restore.

**How it showed.** A shopper waited in the backup, and then failed the challenge. The order came back as `timed_out` without its `decline_code`, and a void was sent. One whose challenge had been given up gained the code `authorization_voided`.

**Cause.** The first was left to the rules of the wait, which take a failure that is heard after `expires_at` as too late. The second took the gateway's present answer, which the void had caused.

**Fix.** A declined challenge with no void is booked as that decline. One with a void gets no code.

The same comparison showed what no trace can bring back, namely: `per_leg` of an order with no capture, the reason of one that was rejected or never voided, and a failure that had overtaken its success.
A refund's fee or tax can differ by a unit, since its share depends on the order in which the leg's refunds are booked.

**Test.** The suites `restored-challenges` and `lost-history`.
