# webhook-has-no-user-agent

**Found by** a model-run test of 0.4.0. It is fixed.

**How it showed.** Behind a firewall that refuses requests with no `User-Agent`, no event arrived, and no gateway call.

**Fix.** The HTTP client sends `User-Agent: Tessaly-Pay` with every request, in both versions of HTTP.

**Test.** `Http2AnswersTest.aRequestNamesItsProgramAndItsLength`, and `HttpClientTest.namesItsProgram`.
