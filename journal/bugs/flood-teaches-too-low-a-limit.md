# flood-teaches-too-low-a-limit

**Found by** seed 2085 of the suite `capture-burst`.

**How it showed.** A burst of captures met a gateway of about 50 calls a second. The cluster then sent 22 a second, took ten seconds to get back to 50, and refused about half of the checkouts meanwhile.

**Cause.** The first limit is what was sent less what was refused. In a flood that is the small difference of two large counts, and it was trusted like any other.

**Fix.** A first limit that comes from over three refusals for each call taken is unconfirmed, like one from an outage. So it doubles until the gateway refuses again.

**Cost.** One more short burst of refused calls, if the first limit was right.

**Tests.** `RatekeeperTest.aLimitThatAFloodHasTaughtTooLowIsSoonRaised` scripts the cause, and `RareSeedsTest.aBurstOfCapturesKeepsNoCheckoutOut` plays the seed.
