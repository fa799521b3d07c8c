# The client, the commands and the OpenAPI document

None of this is on a checkout's path, so nothing here was benchmarked. The choices came from the API's rules and from
following the docs as a newcomer.

## Three failures, not one

A caller needs to know whether a failed write can still move money, and the last answer doesn't say: a 503 after a 504
promises only that the second copy saved nothing. So the client remembers, across attempts, whether any copy may have
arrived, and ends with `Rejected`, `Unavailable` or `OutcomeUnknown`. The commands carry this into exit status 3.

- A 503 counts as "saved nothing" only with a node's own problem body. A proxy can answer 503 after passing the request on.
- After a doubt, only 400, 409, 413 and 422 settle it, since every copy would get them. A 401 or 404 doesn't: the key may
  have been revoked, or the checkout made, between two copies.
- A long `?wait=` on the write was the obvious design, but a frozen node would then hold a call for the whole wait. The
  client holds for 3 s at a time and follows with reads, whose failure can't turn a saved write into an error.
- No id is ever made up. A command that did so would charge twice when a person pressed the up arrow.

## Where the OpenAPI document comes from

Annotations would need a class for each answer, and the node writes JSON straight from its records. One hand-written
document would repeat paths, path parameters, scopes and the error answer for each call, and drift. So those come from
the `Route` list, and only summaries and schemas are written, in YAML.

A generated client ignores fields that it doesn't know and doesn't miss absent ones, so it proves little about the
schemas. `OpenApiIT` therefore also makes every call and validates its answer with unnamed fields forbidden. With one
field taken out of the YAML on purpose, it failed and named the field. Four calls are only seen refusing, so their
success schemas are unchecked: the gateway's callback, a backup's image and history, and a restore's status.

Totals are `number` with `multipleOf: 1`, because they can pass 2^63 and an `integer` becomes at most a `long`.

## What following the docs found

The simulated gateway used to forget everything when `up` stopped, and `up` said so, which seemed enough. It wasn't: after
a restart, the refund of an earlier checkout stayed pending, because the gateway's 404 for the capture is rightly no
outcome. Now the gateway saves its operations on an orderly stop. It deletes that file once it has read it: after a kill, an
old state would issue ids that it had issued already.
