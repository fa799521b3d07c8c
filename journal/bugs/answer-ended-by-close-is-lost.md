# answer-ended-by-close-is-lost

**Found by** a model-run test of the clients.

**How it showed.** A server that ends its answer by closing the connection, as Python's `http.server` does, got each webhook again and again. As an adapter, it left checkouts hanging.

**Cause.** The client failed a closed connection's call in a task that ran before the decoder had heard of the close.

**Fix.** Calls are failed when the channel is unregistered, which is after that. The decoder takes any close for the end of such a body, so the connection
notes a reset, a timeout or its own close, and then gives no answer. It also takes bare line feeds and a repeated `Content-Length`.

**Cost.** Such a body has no proof that it is whole, and the client doesn't insist on TLS's closing alert. A gateway's answer is JSON, which shows a cut by itself, but for [a page of its feed](cut-first-row-books-the-feed-again.md).

**Test.** `Http1AnswersTest`.
