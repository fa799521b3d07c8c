# curl-hangs-after-413

**Found by** a model-run test of the API.

**How it showed.** Over HTTP/2, curl 7.88 printed the 413 for a body of 5 MB, and then hung.

**Cause.** curl stops its upload at an error. With no `content-length`, it waited for a stream to close that it had never finished.

**Fix.** An answer that comes before its request is whole has that header.

**Cost.** None.

**Test.** `HttpClientTest.curlEndsAtOnceWhenItsUploadIsRefused`.
