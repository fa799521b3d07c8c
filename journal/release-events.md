# Where a release has its event

## The problem

A release happens on its seller's ledger shard, and its event was the record there. The sale and the refunds have theirs on the checkout's shard. The feed had to merge the two,
and [gave a refund before an earlier release](bugs/refund-comes-before-earlier-release.md).

## Options

| Option | Why it lost or won |
| --- | --- |
| Merge by time | Two clocks, and a margin of 10 s. It was what we had |
| Have the refund name the ledger position that it must wait for | Exact, but it can wait in a circle: B's release waits for B's sale, behind A's refund, which waits for A's release, behind B's |
| Copy the release to the checkout's shard only before a refund, and let the cursor pick one of the two | A split moves the copy, and webhooks have no cursor |
| Have the ledger refuse a refund's entries until the release has its event | The release may be waiting for its sale's acknowledgement, in that same stream |
| **Record the event on the checkout's shard** | Chosen. One history has one order |

## How it works

The ledger knows which stretch of its history has untold releases (`UntoldReleases`), and its leader carries them over (`ReleaseCourier`). The checkout's shard records each once, and not before its sale has an event (`ReleaseEvents`).

The courier alone isn't enough, since it goes ten times a second and a refund can be quicker. So two more ways lead to the same command:

- The ledger's answer to a refund's last entry names the leg's release, if that is untold. The checkout's leader proposes it just before the acknowledgement.
  For that it must hear this very answer, so a later batch's answer no longer stands in for an earlier one while the outbox has a refund.
- A call that shows released funds takes an untold release along first. The feed promises every outcome that a client has been shown.

## Cost

Each release takes [one more record](short-records.md) with a key, on its checkout's shard, and a release by call one more commit. A checkout without deferred funds pays nothing. We didn't measure the rate of releases again.
A release gets 504 while its checkout's shard is down or held by a backup. If such a shard holds 20,000 releases back, the events of the ledger shard's later ones wait too.

`ReleaseOrder` stays, for the releases that are in ledger histories already.
