# feed-is-parsed-on-a-reactor

**Found by** a model's reading of the fix of [quote-after-line-break-stops-the-feed](quote-after-line-break-stops-the-feed.md), which caused it.

**How it showed.** A page of the feed was cut into rows in its answer's callback, so every checkout on that reactor waited meanwhile. A full page took about 20 ms of CPU, on a busy machine.

**Cause.** Cutting may need a further request, which only the reactor can send, so all of it had moved there.

**Fix.** A page of over 64 KiB is cut on the thread that sorts its rows, and comes back to the reactor for each request.

**Cost.** Two more changes of thread for such a page, and for each further request.

**Test.** `FeedReadingTest.aLargePageIsParsedOffTheReactorAndAnsweredOnIt`.
