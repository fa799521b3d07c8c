# lost-refund-behind-chargeback

**Found by** a model-run test of restores.

**How it showed.** A refund was paid after the backup, and the sale was then charged back in full. Sent again, the refund got 503 and in the end read `failed`.

**Cause.** The restored books had the chargeback first, and so nothing left to refund.

**Fix.** A refund that the gateway shows is booked whatever has been taken back since, and the seller's share of the chargeback is worked out again. A payout that it shows is booked likewise.

**Test.** `RecoveryTest.whatTheGatewayTookIsBookedBehindAChargeback`, and the suite `lost-history`.
