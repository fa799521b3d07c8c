# replaced-machines-vouch-for-each-other

**Found by** a model-run test of [the claims](replaced-node-makes-two-majorities.md), on real processes. **Partly fixed.**

**How it showed.** n1 was replaced. Later n2 was cut off while n3 was out, and was replaced too once n3 was back. Then n1's old machine booted beside the old n2, and both sides confirmed work. All 12 sellers were paid twice.

**Cause.** The old n2 never heard that it had lost its slot, and went on vouching that n3 was out. That one word let the old n1 in.

**Fix.** A node that the directory lists at another address skips no peer.

**Still open.** The second machine may have the listed address, as behind one DNS name. The two then see just what they would if n3 were dead and n1 had come back with an old or empty disk, which must serve by itself.
The other rule is to ask for an operator in both histories, whenever a folder lacks its slot's last claim and a peer is out. That wasn't built.

**Cost.** Beside a dead node, a node at a new address needs the directory or `start-without`.

**Test.** `NamesakeTest.aNodeThatWasReplacedUnawaresLetsNoUnlistedMachineIn`. `norOneAtTheListedAddress` is expected to fail.
