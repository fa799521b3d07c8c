# oddly-framed-200-is-retried-for-ever

**Found by** a model-run test of the clients.

**How it showed.** A receiver on Python's `http.server` answered 200 with `Transfer-Encoding: chunked` under HTTP/1.0. Its events came again for ever, with the problem "no answer".

**Cause.** RFC 9112 forbids that framing, and the client gave the answer up before it had noted the status. For a webhook only the status counts.

**Fix.** It notes the status first. The connection is still closed, and a gateway's answer that is framed so still counts as none.

**Cost.** None.

**Test.** `Http1AnswersTest.onlyANoticeTakesAnAnswerThatIsFramedWrongly`.
