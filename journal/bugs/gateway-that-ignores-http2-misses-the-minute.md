# gateway-that-ignores-http2-misses-the-minute

**Found by** a model-run test of the operator's tools.

**How it showed.** A plain-text gateway had spoken HTTP/2. Its successor served HTTP/1.1, and never answered the preface. A checkout took 85 s.

**Cause.** Silence from such a server was taken for overload twelve times, before HTTP/1.1 was tried.

**Fix.** After three silences the versions take turns, one connection at a time, as they do after a refusal. Two prompt answers in HTTP/1.1 end the doubt. Ending it at the third silence would give a stalled gateway a connection for each call.

**Cost.** A gateway that is silent for 15 s gets one connection of HTTP/1.1 from each client, and may then be found again up to one timeout later.

**Test.** `VersionChoiceTest.aServerThatIgnoresHttp2GetsOneConnectionOfHttp1AfterThreeSilences`.
