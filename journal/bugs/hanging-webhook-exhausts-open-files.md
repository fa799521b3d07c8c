# hanging-webhook-exhausts-open-files

**Found by** a model-run test of the connectors.

**How it showed.** Eight webhooks never answered. Each took about 260 files on every node, and a node with a limit of 2,048 exited.

**Cause.** Each shard has a client of its own for each webhook, and nothing counted them together.

**Fix, cost and test.** Those of [silent-gateway-exhausts-open-files](silent-gateway-exhausts-open-files.md). All clients of one host are one destination there.
