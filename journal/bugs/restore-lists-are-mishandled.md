# restore-lists-are-mishandled

**Found by** a model-run test of the manual's steps.

**How it showed.** `open-payouts` refused a provider's list that had a compensation's refund in it. And `recover --finish --holds FILE`, run before `open-payouts`, exited 0 and forgot the file.
`open-payouts` then exited 1, and when it was repeated, 0, with the hold still on the card.

**Cause.** Only clients' refunds were expected in the list. Holds could be voided only once payouts were open, and only the run that opened them tried.

**Fix.** Such refunds are skipped, since their checkouts find them. A file's holds are voided as soon as the finish is asked for, and the cluster notes that it has had the list. Every run of `open-payouts` after the finish voids what is left.

**Cost.** None.

**Tests.** `UntracedTest.anOperatorsListsAreTakenWholeAndInEitherOrder`. `BackupIT` gives the command a file.
