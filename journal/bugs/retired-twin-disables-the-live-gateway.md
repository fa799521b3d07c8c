# retired-twin-disables-the-live-gateway

**Found by** a model-run test of a fix, on real processes.

**How it showed.** An account was added, retired unused, and added again under another name and address. After its first sale the new name refused orders. Each sale also opens a `duplicate` break under the old name.

**Cause.** [The check for two names](wrong-account-passes-identity.md) counted retired ones. Each name's feed is also matched by itself.

**The fix of 0.6.** A retired name disables no other. Once two names are known to be one account, each row counts once (`TwinFeeds`): a payment's in the feed of its own gateway, and any other under the first name that is in use.

**What that left open.** Only a row with a reference proves that two feeds are one. A fee or bank transfer from before the account's first payment is therefore booked under both names.
Two accounts that number their rows alike and were funded alike give the same feeds. 
**What failed.** A build let the second name's fees and transfers wait while both feeds had the same first row and no reference. The open test passed. But of two true accounts that were each paid 500, the ledger had only one, and the cluster called that reconciled.
No payout is drawn on money that isn't booked, so the reference might never come. One of the two histories is thus wrong either way, and today it is the one in which an operator added an account twice.

**Since 0.7.** Fixed by [the stated account](../stated-account.md). A second name is refused, even if the first is retired. One that comes in by a flag, or during an outage, is never bound, so its feed is never read. `TwinFeeds` is gone.

**Test.** In `OtherAccountTest`: `anAccountIsNotAddedUnderASecondNameEvenIfTheFirstIsRetired`, `ofTwoNamesThatAreAddedAtOnceOneIsRefused` and `aSecondNameInTheFlagsGetsNoCallAndItsRowsAreNotBooked`.
