# long-answer-headers-are-lost

**Found by** a model-run test of the clients.

**How it showed.** A receiver that answered 200 with 9 KB of headers got each event again and again.

**Cause.** The HTTP/1.1 client had Netty's limits: 8 KB of headers, and 4 KB for the status line.

**Fix.** Each may take 256 KB.

**Cost.** HTTP sets no limit, but memory needs one, so longer headers still count as no answer. Over HTTP/2, which webhooks don't use, the limit is 64 KB.

**Test.** `Http1AnswersTest.takesWhatHttpAllows`.
