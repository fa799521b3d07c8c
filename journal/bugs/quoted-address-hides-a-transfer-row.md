# quoted-address-hides-a-transfer-row

**Found by** a model-run test of the fixes to feed rows.

**How it showed.** A quoted cell had a line "14, High Street", and row 14 was a transfer of -500. The feed stopped for good. 0.3.0 read that page.

**Cause.** The fix of [quoted-line-break-stops-the-feed](quoted-line-break-stops-the-feed.md) was sure of a row only if its amount was above 0. Otherwise it looked for a second line with that `seq` in the page's raw text, quoted cells included.

**Fix.** Any number counts as an amount, and the second line is looked for only among the parsed lines before the following row.

**Cost.** None.

**Test.** `FeedReadingTest.aQuotedNumberHidesNoLaterRow`. After four finds of this kind, `aFeedOfValidCsvIsReadWholeWhateverItsTextsHold` reads 5,000 random feeds.
