# late-copy-drains-a-node

**Found by** a model-run test of leads from reading the code.

**How it showed.** A drain was canceled with exit 0. A frozen node woke with a copy of the drain, and the node was draining again.

**Cause, fix, cost and test** are those of [late-copy-undoes-later-command](late-copy-undoes-later-command.md). A drain's `cannot_change_node` also becomes a 504 while the node's own router has another copy under way.
