# wrong-account-passes-identity

**Found by** a model's reading of this project's manual and journal.

**How it showed.** A cluster has holds or pending payouts at a gateway, and nothing has settled there. Its address is then pointed at another account. The nodes take that for the gateway, and repeat their open calls at it. One account can also be added under two names.

**Cause.** An account is known by the first rows of its settlement feed. Until it has any, the address stands in.

**Fix.** Whenever the feed's first rows can't tell accounts apart, the gateway must show one of the books' own operations by its id. With no row on record, a starting node asks the shards for an open hold there (`OpenHolds`).
If the first hundred rows have no reference, it asks for a capture, and else a hold. A gateway whose first reference is an earlier gateway's too turns unhealthy.

We first meant to keep the first answered operation in the settings. A cluster from before would have none, and [the first upgraded node would name the account](first-upgraded-node-names-the-account.md).

An account still passes if the books know no open operation there. Then nothing can be captured or paid twice, though an authorization whose answer was lost would stay on its card. A pending payout isn't asked for, since its money has a row.

**Cost.** Until something has settled at a gateway, a starting node calls it only once the checkout shards have answered.

**Open.** While the books have no hold either, another account still passes. An authorization whose answer was lost is then left at the first. No fix has been tried, and `andBeforeAnyAuthorizationWasAnswered` is expected to fail.

**Test.** `OtherAccountTest`, and in `GatewayIdentityTest` `anotherAccountAtTheSameAddressIsRefusedBeforeAnythingHasSettled` and `soIsOneWhoseFirstRowsAreAlikeAndHaveNoReference`.
