# upgrade-binds-a-swapped-account

**Found by** reading, when [accounts were first bound](../stated-account.md). **Fixed** as far as money goes.

**How it showed.** A cluster from before 0.7 has never had an answer to a payment at a gateway, and a first call is open there. The upgrade also swaps the account behind that address. The new account is bound, and gets the open call again.

**Cause.** Nothing on record tells the two accounts apart.

**Options.** Refusing to bind would strand the right account too, whenever the request was simply lost. The payout could then never be settled, since that needs a search at a gateway that is bound.

**Fix.** The binding records that it had no proof, and when. A payout from before then that an earlier leader may have sent is neither sent again nor closed. It ends if the search shows it, and otherwise waits for an operator.

**Left.** A first authorization whose answer was lost stays on its card at the old account until it lapses. Nothing is charged twice, since only the new account's hold is captured.

**Test.** `BindingUpgradeTest.whereNothingIsOnRecordAnOpenPayoutIsLeftToAnOperator`.
