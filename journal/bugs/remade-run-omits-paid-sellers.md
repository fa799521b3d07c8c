# remade-run-omits-paid-sellers

**Found by** a model-run test of restores on real processes. **Fixed** from the level of 0.7.

**How it shows.** A lost run had paid its sellers before its cancel came. After the restore it is made and canceled again, and reads `canceled` with nothing paid. Its list of payouts is right, and no money moves wrongly.

**Cause.** A run [counts its first making's payouts](remade-run-miscounts-its-payouts.md) as it reaches their sellers, and reaches none before the payouts are opened.

**Its kind.** The same happened to a payout that only the provider's list shows, to a later part of a divided balance, and, with no cancel, to a seller whose first sale was sent again after the run.

**Fix.** A ledger shard commits that it was restored. Each run there then ends with a pass that only counts: over the accounts that it never reached, and over the parts that were waiting (`Sweeps.countRecovered`).
That pass waits until payouts are opened, since pending ones are booked last.

| Also considered | Why not |
| --- | --- |
| Count at the cancel | Pending payouts are booked later |
| Sum the payouts at each read | The list of runs would read every shard for each run, and the event `run.finished` would stay wrong |
| Make that pass in every cluster | Each cancel would read all accounts for nothing |

**Cost.** A run that is canceled during a recovery reads `canceling` until payouts are opened.

**Tests.** In `RepeatedRunTest`: `andThoseOfARunThatIsCanceledAgain`, `andThoseThatAreBookedOnlyAfterItsCancel`, `andTheLaterPartOfABalanceWhoseFirstWasPendingInTheBackup` and `andThoseOfSellersWhoseFirstSaleIsSentAgainAfterIt`.
