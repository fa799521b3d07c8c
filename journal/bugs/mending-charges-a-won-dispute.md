# mending-charges-a-won-dispute

**Found by** a model-run test of the late-fact fixes. The fix of [upgrade-drops-second-chargeback](upgrade-drops-second-chargeback.md) caused it.

**How it showed.** Under 0.2 a leg had two chargebacks. Under 0.3 both were won, and the second win became a break, which was written off. The books were right. The upgrade then took the seller's 100 for the second chargeback, for good.

**Cause.** The correction added the chargeback that had been dropped, but `Mending` offered only the wins of open breaks again.

**Fix.** On a leg whose correction adds a chargeback, it offers the wins of resolved breaks too. Booking one closes its break and takes back the resolution. Resolved breaks of other legs stay as they are.
An adjustment that was made by hand for such a win is not taken back.

**Cost.** A shard with such a leg reads all its breaks once, not only the open ones. The resolution is taken back some seconds after the win is booked.

**Test.** `MendingTest`, with the break open, written off and given to the seller.
