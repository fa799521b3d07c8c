# http2-calls-have-no-length

**Found by** a model-run test of 0.4.0. It is fixed.

**How it showed.** HAProxy passed a node's HTTP/2 calls on in chunks, since they had no `content-length`. An adapter that reads a body by its length answered 411, and no sale completed.

**Fix.** Every request that has a body, or whose method expects one, declares its length.

**Test.** `Http2AnswersTest.aRequestNamesItsProgramAndItsLength`.
