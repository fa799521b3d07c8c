# short-http2-page-is-taken-as-whole

**Found by** a model-run test of 0.4.0. It is fixed.

**How it showed.** An adapter declared a page's length, sent only the header line, and ended the HTTP/2 stream in order. The node took that for the feed's end. False breaks opened, and a payout whose only witness was the feed was made twice.

**Cause.** The client trusted the end of a stream, and never compared the body with `content-length`. The server did compare, with a rule of its own. Over HTTP/1.1 the library does it.

**Fix.** Both ends use one check, in `Http2Stream`. An answer of another length, or with data before its status, counts as no answer. That holds for every call, not only for the feed. Answers to `HEAD`, and 204 and 304, may declare a length and have no body.

**Test.** `Http2AnswersTest`, and `Http2ServerTest.aBodyShorterThanItsLengthIsRefused`. The simulation replaces HTTP, so it can't show this.
