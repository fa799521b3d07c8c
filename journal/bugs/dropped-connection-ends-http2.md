# dropped-connection-ends-http2

**Found by** a model's reading, after a brownout on busy CPUs in which a node ran out of 20,000 files although its gateway spoke HTTP/2.

**How it showed.** A gateway that closed one new connection before its first frame was taken to lack HTTP/2 for 30 s, and got a connection for each call. Calls take a pool's connections in turn, so those never became idle, and stayed.

**Cause.** `VersionChoice` took one early close for proof, whatever the server had spoken before.

**Fix.** Once a server has spoken HTTP/2, the versions take turns, one connection at a time. Only 16 new connections that are answered in HTTP/1.1, with none in HTTP/2 between them, end that. Once HTTP/2 is back, each HTTP/1.1 connection closes after its call.

**The collapse, reproduced.** Three nodes played that brownout at 25,000 a second, with 20,000 files each and a TCP proxy before the gateway. Other tests shared the CPUs. The proxy was restarted, closed each new connection for 2 s, and was later frozen for 20 s. Each row is one run.

| Build | Most files of a node after the closes | After the freeze | Result |
| --- | --- | --- | --- |
| 0.5.0 | 15,679 | 19,999 | A node exited with "Too many open files". The run was stopped before its audit |
| With the fix above | 419 | 8,775 | The audit was clean, and all was final 48 s after the heal |
| With the one below too | Not played | All nodes together had at most 623 connections to the gateway | The audit was clean, and all was final after 43 s |

So the first fix left a way to the fallback. Twelve silent connections ended the doubt, on the reckoning that each takes 5 s. Under load several wait side by side, so one freeze was enough. An answer also passed for prompt by the age of the newest connection, and not its own.
Now connections that waited together count as one silence, and each has its own age. Both builds accepted only a small part of the sale in the 15 s after the freeze, while some 450,000 calls in doubt were settled.

**Cost.** An adapter that is replaced by one without HTTP/2, at the same plain address, gets its first 16 connections one after another.

**Test.** `VersionChoiceTest`.
