# long-webhook-answer-stalls-payments

**Found by** a model-run test of the clients.

**How it showed.** A receiver answered each delivery with 100 MB. Every node ran out of direct memory.

**Cause.** Webhooks used the gateway's kind of client, which gathers up to 256 MB for each call.

**Fix.** `HttpClient.forNotices` keeps no body. It reads up to 64 KB, to use the connection again, and otherwise closes it. The status counts either way.
The call doesn't end at the headers, since bodies that never end would then hold connections outside the delivery window.

**Cost.** A long answer costs a new connection.

**Test.** `Http1AnswersTest.aNoticeNeedsOnlyTheStatusOfALongAnswer`.
