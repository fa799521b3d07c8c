# approval-is-used-again

**Found by** two model-run tests of 0.7.0 on real processes. **Fixed** from level `V0_8`.

**How it showed.** A limited key sent a request again whose approval had completed. It moved a chargeback back after finance's correction, wrote off a reopened break, or redirected a seller's payouts, with no new approval and nothing counted.

**Cause.** An approval's id was a digest of the request's text, and a completed one let that text through for ever. Shares had no version. A destination or setting that changed nothing was accepted under any `if_version`, even a later one.

**Fix.** [An approval names what it replaces](../approval-permits.md). The node reads the version, puts it and the amount into the digest, and names it in the command. Shares now have a version, and a later `if_version` gets 409.
Ids that 0.7.0 completed have no version in their digest, so no such request finds them any more.

**Cost.** A change of shares, a destination or settings takes one more read.

**Test.** `ApprovalOnceTest`: the shares that finance has corrected, the reopened break, and the version that has yet to come.
