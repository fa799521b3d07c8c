# One change for each approval

## The problem

Release 0.7.0 approved a request's text, and made the request by running its handler again. Six bugs followed from that: [a completed approval was a standing permit](bugs/approval-is-used-again.md),
[its amount could grow](bugs/approval-covers-a-grown-break.md), and [it could neither be withdrawn](bugs/approved-payout-cannot-be-withdrawn.md) nor [say truly that it had failed](bugs/failed-approval-is-made-after-all.md).
Two facts were missing: what the request replaces, and whether its command has been applied.

## What it replaces

Every guarded request either spends an id, or names a version. The node reads that version, so callers don't change. It goes into the approval's digest with the amount, and into the command.
Demanding `if_version` of limited keys would have been less code, but would have broken their programs.

## Whether it was made

The approval is on the home shard, and its command goes to any shard. None of the options was timed, since approvals are a few a minute.

| Option | Why it lost or won |
| --- | --- |
| Count the tries on the home shard, and fail when all were refused | A try whose node died never reports. The approval could then never be withdrawn, which is the bug |
| Wait until any copy must have arrived | A frozen node can send its command at any later time, and commits depend on no clock |
| Run the handler again, and see whether it is a repeat | It recognizes only the latest change. A test showed a change that was made and then denied |
| Send the command through the home shard's outbox | Ten handlers would each need a second path, without their reads of other shards |
| **A permit in front of the command, which the target spends once** | Chosen. It is one check in `ShardState`, whatever the command |

The target records that a permit has made its change, and refuses it from then on. To give a request up, the permit is closed, which spends it too and tells which came first. Before any command leaves, the home shard records its target,
so the leader there can finish a withdrawal whose node has died, and can expire a request with no handler at hand.

A command has made its change if it leaves an audit act. We first thought of its verdict, but a resolution that changes nothing also answers `OK`, with the break as it stands. A claim of tax is the one change with no act, and says so itself.

**Wrong guesses.** We first filed the permit's record under its checkout's id, so that a split would copy it. A break may belong to a gateway's id with any characters, so the part now names its records for the child itself.
We also expected one target. An adjustment of tax is made on the home shard and posted on the seller's, so both are closed.

## What it costs

An approval takes one more commit, and a failure four. Other commands pay for the test of one byte. Until every node runs 0.8, approving gets 503, and so does a limited key's change of shares, a break, a hold, a destination or settings.
