# commands-ignore-half-given-options

**Found by** a model-run test of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `events --parts 2` printed only a part | `--part` defaulted to 0 | It exits 2 |
| `reconcile --gateway nope` said "Reconciled" | The option describes a file | With no file it exits 2, as do `--from` and `--before` |
| A restore onto three nodes silently went from five replicas to three | It took as many as fit | It needs `--three-replicas` |
| Adding a webhook again reset its types | A PUT states the whole webhook | The guide says so. Keeping them would withhold events from a program that leaves `types` out to get all |

**Cost.** A script with such a half-given option now fails.

**Test.** `HostNamesIT`, for the first two.
