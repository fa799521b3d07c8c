# partly-won-dispute-confuses-allocations

**Found by** a model-run test on real processes.

**How it showed.** An allocation that followed a partial win was undone by another dispute's win. A won dispute could be allocated while another was open. And after [the first fix](won-dispute-undoes-anothers-allocation.md), a new chargeback of just the amount that had been won revived an allocation.

**Cause.** A leg knew only the sum of its unallocated disputes. The first fix also guessed that such a chargeback had been overtaken by its win.

**Fix.** A leg lists its `OpenDisputes`. The guess is gone: a callback's win that may be part of an allocated dispute is left to the feed, which has it in order. That delays it by some seconds.

**Test.** `FundedLegTest`, and `AllocationTest.aWinThatOvertakesItsChargebackUndoesNoOther`.
