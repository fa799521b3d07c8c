# checked-adapter-lists-no-holds

**Found by** a model's reading of the code.

**How it showed.** An adapter whose `GET /v1/holds` gave an empty list passed `check-gateway`. After a restore, the finish would have voided nothing, and exited 0.

**Cause.** The read came with 0.6, and had no check.

**Fix.** The check `holds` makes two authorizations, captures half of one, and requires both in the list. An adapter that answers 404 is `limited`. Voided ones may be listed, since a second void does no harm.

**Test.** `CarelessAdapterTest.openAuthorizationsMustBeListed`.
