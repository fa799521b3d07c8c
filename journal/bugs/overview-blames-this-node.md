# overview-blames-this-node

**Found by** a model-run test of the console of 0.7.0.

**How it showed.** After another node had thawed, Overview at a healthy one listed the refusal "This node has just woken
from a stall".

**Cause.** A refusal is worded for the client of the node that gives it, and Overview adds up those of all nodes.

**Fix.** Each node puts its name in place of "this node" in the refusals that it gives to an overview. Answers and
metrics keep their words.

**Cost.** None that was measured. It runs once for an overview.

**Test.** `console/test/whole-truth.js`: a refusal names the node.
