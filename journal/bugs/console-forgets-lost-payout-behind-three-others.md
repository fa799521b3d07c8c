# console-forgets-lost-payout-behind-three-others

**Found by** a model-run test of the console in a browser. It came with the numbering of requests.

**How it showed.** A payout was saved, and its answer lost. Another user then tried three payouts of that seller, which failed. The first reloaded and sent hers again. The dialog listed only the failures, asked for no tick, and paid twice. Refunds did the same.

**Cause.** The dialog read only the last three numbers. What a restore had brought back was cut at three too.

**Fix.** It reads back to the last number whose answer this browser has shown, or until it has four requests that didn't fail. Those are counted apart from the failed ones, and the dialog says when there are more than it shows.

**Cost.** Opening a dialog takes one more read for each failed request that this browser hasn't seen.

**Test.** `exactly-once.js`: "a lost payout … isn't hidden by later ones", and the same for refunds.
