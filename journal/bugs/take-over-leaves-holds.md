# take-over-leaves-holds

**Found by** the audit of a take-over drill, which counted 238. **Fixed.**

**How it showed.** An unanswered order was lost after its authorization had left. The money stayed reserved, and
[another order could use the hold](lost-order-lends-its-hold.md).

**Cause.** A first authorization didn't wait for the store.

**Fix.** It waits like every other call. That is a third write of the store in each checkout. The simulations and the
drill no longer excuse such holds. An archive that release 0.5 wrote last can still have them.

**Test.** `TakeOverTest.anOrderThatIsLostUnansweredHasNoHoldToLeaveOrLend`, and every `take-over` suite.
