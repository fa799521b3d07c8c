# checked-adapter-caps-feed-pages

**Found by** a model-run test of the connectors.

**How it showed.** An adapter gave at most 100 rows to a page, and passed `check-gateway`. A node takes a short page for the feed's end, so a sale opened 9,500 false breaks, which closed slowly.

**Cause.** The check read on after a short page, and never asked why it had been short.

**Fix.** It reads the rows that it has seen again in one page, which must hold them all. The manual names the page's size. A cap above the number of rows in the sandbox's feed can't show, so [nodes now read on](capped-feed-passes-on-a-short-account.md) after a capped page.

**Cost.** One more read.

**Test.** `CarelessAdapterTest.aPageMustHaveTheRowsThatWereAskedFor`.
