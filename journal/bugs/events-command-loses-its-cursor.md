# events-command-loses-its-cursor

**Found by** a model-run test of the clients.

**How it showed.** `events --follow` ended with no cursor when the cluster went away, or on Ctrl-C. The next run had to repeat the whole feed, or skip events.

**Cause.** It printed the cursor only on its normal return.

**Fix.** It keeps the cursor after each page that was written, and prints it as the process ends. A signal inside a page gives the cursor before that page.

**Cost.** None.

**Test.** `PaymentCommandsIT.followingEventsEndsWithACursorOnASignal`.
