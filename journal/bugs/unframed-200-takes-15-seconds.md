# unframed-200-takes-15-seconds

**Found by** a model-run test of the clients. It is what [oddly-framed-200-is-retried-for-ever](oddly-framed-200-is-retried-for-ever.md) left.

**How it showed.** A receiver answered each event at once with `HTTP/1.1 200 OK` and no length, and kept the connection. It got about 34 events a second in all.

**Cause.** Such a body ends with the connection, so each delivery counted only at its timeout.

**Fix.** For a webhook, the client waits 100 ms for such a body, and then closes the connection and takes the status. Closing at once would break the pipe of a receiver that does write one.

**Cost.** A receiver that sends such a body later than that finds the connection closed.

**Test.** `Http1AnswersTest.aNoticeDoesNotWaitForABodyThatHasNoEnd`.
