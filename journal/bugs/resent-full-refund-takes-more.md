# resent-full-refund-takes-more

**Found by** a model's reading of the manual and the journal.

**How it showed.** A part that had never reached the gateway took what its leg had left after the restore, such as 1,000 where 700 was confirmed.

**Cause.** The parts at the gateway named the others, but not their amounts.

**Fix.** Each part's terms also have the full refund's total, in up to 16 more characters. A missing part is started only if the total comes out. Otherwise, and for parts that an earlier release made, the answer is `parts_unknown`.

**Test.** `ResentFullRefundTest.aPartThatNeverLeftTakesNoMoreThanItDid`.
