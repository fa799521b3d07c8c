# two-stray-quotes-book-next-rows-amount

**Found by** a model-run test of the fixes to feed rows.

**How it showed.** A page's last two rows each had a stray quote in their reference. Both fees were booked at the second one's amount, and `reconcile` passed.

**Cause.** The two lines are one valid record, with the first row's id and the second one's amount. The fix of [quoted-line-break-stops-the-feed](quoted-line-break-stops-the-feed.md) believed such a record at a page's end.

**Fix.** There it does so only if the line breaks are in cells behind the amount.

**Cost.** None.

**Test.** `FeedReadingTest.twoStrayQuotesGiveNoRowTheAmountOfTheNext`.
