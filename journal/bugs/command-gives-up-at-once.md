# command-gives-up-at-once

**Found by** a model-run test of the clients.

**How it showed.** A command whose one node was restarting exited 1 after 2 s. The manual says that it tries for 20.

**Cause.** Commands gave up once every node had refused a connection, so that a mistyped address would fail quickly. A restart looks the same.

**Fix.** They try for the whole 20 s.

**Cost.** A wrong address, or an authority that isn't trusted, takes 20 s to fail.

**Test.** `PaymentCommandsIT.aCommandGoesOnTryingWhileNoNodeTakesConnections`.
