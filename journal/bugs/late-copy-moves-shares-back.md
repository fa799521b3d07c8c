# late-copy-moves-shares-back

**Found by** a model-run test on real processes. **Fixed** from level `V0_8`, for callers that send `Tpay-Request-Id`, as the commands and the Java client do.

**How it showed.** A proxy held up the first copy of `late-facts shares`, and the command succeeded at another node. Finance corrected the shares, and the first copy then moved the chargeback back.

**Cause.** Shares took no version, and ignored the request's id. A resolution with no `version` could likewise meet its break reopened, and a second test showed a late `approve` that approved a reopened request.

**Fix.** All copies with one id share a [permit](../approval-permits.md), so the late one only reads. A copy that is held up inside the cluster is stopped by the version that its node read.

**Left.** With neither an id nor a version, a late copy can't be told from a new request.

**Test.** The late copies of `ApprovalOnceTest`.
