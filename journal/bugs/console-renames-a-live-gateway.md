# console-renames-a-live-gateway

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** Adding a gateway with the address and key of a live one renamed that one, for good, and said only
that it was saved.

**Cause.** That request is how the API names a gateway of `--gateway`. The page can't tell it from an addition, since it
never sees a key.

**Fix.** The console sends `rename: false`, and the node then answers 409 `gateway_exists`. Refusing a known address in
the page would have barred a second account at one provider.

**Cost.** None.

**Test.** `console/test/whole-truth.js`: adding a gateway.
