# approved-payout-cannot-be-withdrawn

**Found by** a model-run test of 0.7.0 on real processes. **Fixed** from level `V0_8`.

**How it showed.** An approved payout got 503, since no one gateway had its amount. Nobody could reject it, and it never expired. After the seller had been paid by a run and the requester's key was revoked, a further approval paid it in that key's name.

**Cause.** Nothing could tell whether an approved request had been made, so `approved` had no way out but to make it. Keys were checked only while the request awaited approval, and only for revocation.

**Fix.** A rejection, the expiry and an invalid key each give the request up. Its [permit](../approval-permits.md) is then closed, and the approval ends as `failed`, or as `completed` if the permit had been used. Both keys are checked at every try,
also for expiry and suspension, and only at a node that hears from the directory.

**Left.** One that 0.7.0 left `approved` doesn't expire, since only its handler can tell whether it was made. Rejecting it runs that handler without a permit, and ends it truthfully.

**Test.** `ApprovalOnceTest`: the withdrawal, the revoked key, the expiry, and an approver's node that freezes at each moment in turn.
