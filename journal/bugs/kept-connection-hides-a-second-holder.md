# kept-connection-hides-a-second-holder

**Found by** a model's reading of the code. **Fixed.**

**How it would show.** A node is replaced behind its DNS name while the old process lives. One peer dials anew, and the other keeps its connection. [The claims](replaced-node-makes-two-majorities.md) keep that safe,
but neither process hears all its peers, neither stops, and `cluster status` shows one node.

**Cause.** A name was looked up only when a connection was made, and the directory told namesakes apart only by their addresses.

**Fix.** Each connection's handshake already names its process. If a second process speaks from an address, the node dials that address again, and keeps only connections to whoever answers. It tells the other process so, and the directory too.
A process that hears nothing else for 40 s exits with status 78.

We first meant each node to dial its own address. But a machine's hosts file often leads its own name back to itself.

**Cost.** One dialling a second from each peer, while both run. A replacement that starts over 40 s before its name is moved exits.

**Test.** `PeerNetworkTest.aKeptConnectionYieldsToTheAddressesNewHolder`.
