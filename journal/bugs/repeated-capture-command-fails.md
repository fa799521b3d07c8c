# repeated-capture-command-fails

**Found by** a model-run test of the clients and the console.

**How it showed.** `checkout capture` of half a leg, with no `--capture-id`, exited 3 and said to run the same command. That exited 1, while the leg was captured.

**Cause.** Each run has a new request id, so the second [may be another parcel](second-parcel-looks-captured.md).

**Fix.** The command says to follow the capture with `checkout get`. Such a repeat still exits 1, with a text that says that the first is saved: exit 0 would let a second parcel ship unpaid.

**Cost.** None.

**Test.** `PaymentCommandsIT.anUnnamedCaptureIsNotToldToBeRepeated`.
