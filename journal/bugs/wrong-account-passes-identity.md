# wrong-account-passes-identity

**Found by** a model's reading of this project's manual and journal. It is **open**, and no fix has been tried.

**How it shows.** A cluster has holds or pending payouts at a gateway, and nothing has settled there. Its address is then pointed at another account. The nodes take that for the gateway, and repeat their open calls at it. One account can also be added under two names.

**Cause.** An account is known by the first rows of its settlement feed. Until it has any, the address stands in.

**Left to try.** Let an adapter state its account's id. For adapters that don't, read one of the cluster's own open operations by its id, as is done with a capture after an upgrade from 0.3.

**Test.** `GatewayIdentityTest.anotherAccountAtTheSameAddressIsRefusedBeforeAnythingHasSettled` is expected to fail.
