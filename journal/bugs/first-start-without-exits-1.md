# first-start-without-exits-1

**Found by** a model-run test of leads from reading the code.

**How it showed.** With two nodes of five dead, `start-without` for the first waited 30 s, exited 1 and advised running itself again. It had taken effect.

**Cause.** The command waited for leaders, which need the order for the second node too, and called every other end a refusal.

**Fix.** Once only other dead nodes are awaited, it names them and exits 0. `remove` exits 3 there, since it has yet to remove the node. Any other trouble after the order exits 3.

**Cost.** None.

**Test.** `OutageTest` has the decision. The exit status was checked on five real nodes with the script that first showed it, which no build runs.
