# Sellers were paid while their shares of a dispute were in doubt

**Found by** a model's reading of the recovery. **Fixed.**

**How it showed.** After a restore, a partial chargeback of a shared capture can be divided otherwise than it first was. A break said so, but payouts went on from balances that might be too high.

**Cause.** The restore held only sellers with a lost payment that it couldn't book.

**Fix.** That break now counts as such a loss. Its sellers are held, and a hold can't be released while the break is open.

**Test.** The suite `restored-one-capture`.
