# package-lacks-what-its-docs-name

**Found by** a model-run trial as a buyer.

**How it showed.** The release lacked the example shop and `scripts/install-client.sh`, which its documents name, and had no `openapi.json` or third-party notice. Its Dockerfile needed the source, and its README asked for Maven.
`storage.md` said that a restore gives a cluster an id of its own, while `cluster status` shows the same name before and after.

**Cause.** The release's test ran the demo, and read nothing that a user would.

**Fix.** The release has the shop, the drills' scripts, a pom for the client, the document, `THIRD-PARTY.md` and the licence files that its jars carry. The Dockerfile builds from it. The test follows every link and path in its documents,
and holds its jars against the notices.

**What is left.** The product has no licence of its own, which is for its owner to choose. For a library whose jar carries no licence text, the notices give only its name and address.

**Test.** `ReleaseIT`.
