# dropped-secret-is-said-to-work

**Found by** a model's reading of the operator's tools.

**How it showed.** `rotate-webhook-secret` said that the old secret works for another day, though it kept none: after a restore, under a new cluster secret, or when it was repeated after its overlap.

**Cause.** The end of the overlap was saved as asked, whether or not there was a secret to overlap with.

**Fix.** Without one, the overlap ends at once, and the answer says so. It costs nothing.

**Test.** `RetiredCallbackSecretTest.isNotSaidToWorkOnWhenItIsGone`.
