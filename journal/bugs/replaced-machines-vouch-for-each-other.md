# replaced-machines-vouch-for-each-other

**Found by** a model-run test of [the claims](replaced-node-makes-two-majorities.md), on real processes. **Fixed,** but for an exact clone.

**How it showed.** n1 was replaced. Later n2 was cut off while n3 was out, and was replaced too once n3 was back. Then n1's old machine booted beside the old n2, and both sides confirmed work. All 12 sellers were paid twice.

**Cause.** The old n2 never heard that it had lost its slot, and went on vouching that n3 was out. That one word let the old n1 in.

**What failed.** The first fix let a node skip no peer while the directory listed it at another address. Behind one DNS name, the second machine has the listed one.
We then meant to refuse a folder that lacks its slot's last claim. But a replica saves each claim that it hears, so its second start would have passed.

**Fix.** A report now tells the last entry that is known to have committed. Those that are in made that commit by themselves, so a majority of the logs that answer must have it, and none of those may be a known old copy.
Otherwise no peer is skipped. That refuses an empty folder, a replaced machine and an old copy, at every start. With a synchronous archive, a replica that skips a peer must also reach the archive's end.

**What has no fix.** The second machine may run on a copy of n1 that was made after n2 was cut off, and before n2 was replaced. The two then have the very state that they would have if n3 were dead and n1 had only restarted.
Waiting in both would make every restart beside a dead node need an operator, who sees no more than they do and would say to go on. Waiting at the other end fails alike: the operator who replaced n2 has already said that it is dead.

We built that wait all the same: without a synchronous archive, no silent peer was skipped. The clone then waited, and formed its majority as soon as the operator gave the `start-without` that the manual prescribes. So it only moved the loss behind a command, and was undone.

**Cost.** Beside a dead node of three, or two of five, a node with an empty or old folder now waits for it or for `start-without`. So does one at a new address, until the directory lists it.

**Test.** `NamesakeTest.aNodeThatWasReplacedUnawaresLetsNoUnlistedMachineIn` and `norOneAtTheListedAddress`. `norAnExactClone` is expected to fail.
