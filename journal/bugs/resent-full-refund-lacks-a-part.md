# resent-full-refund-lacks-a-part

**Found by** a model-run test on real processes, which sent every request again after a restore from a backup. **Fixed.**

**How it showed.** Two of a full refund's three parts had reached the gateway. Sent again unchanged, it got 409 `id_reused` and read 404. The third leg stayed unrefunded, and nothing listed it.

**Cause.** A leg with money left and no part was taken to have been captured after the full refund, which [must not take such a leg](resent-full-refund-takes-later-legs.md). The gateway's record was the same in both cases.

**The first fix guessed** that legs which were sold together each had a part. A model-run review showed three wrong answers in the simulation, each with legs of 1,000:

| In the lost cluster | First answer | Sent again |
| --- | --- | --- |
| Legs were captured one by one, and the second part never left | `pending`, 2,000 | 409 `id_reused` |
| The second leg's earlier refund had failed late, and its part never left | `pending`, 2,000 | `succeeded`, 1,000 |
| Another refund had reserved the second leg, and never left | 1,000 | 2,000 |

**Fix.** Each part's `metadata.terms` has a bit for each leg that got a part (`RefundTerms`), so any part that arrived names them all. A refund that a restore books keeps those bits.
The full refund then takes just those legs. A missing part is saved as an unsent refund, which the operator sends or fails at the resume. One that is first sent again after the resume is made at once, as a single refund is.

**Those bits didn't say whether a part needed a call.** Take a leg with a gift card, whose card part a refund and a chargeback had used up. That refund fails late, and a full refund's part for the leg then never leaves.
`LegPast` found the earlier state in which only the gift card's share remained, and booked the part for that alone: the full refund came back as 1,200 in place of 1,800.
A second set of bits now names the parts without a call, and only those are judged by an earlier state. Naming these, and not the parts with a call, leaves the terms of most full refunds as they were.

| Also considered | Why not |
| --- | --- |
| Compare the capture's time with the refund's | They come from two clocks, and it mends only the first row |
| List every leg with money left as unsent | `--send-unsent` would refund a leg that nobody asked to refund |
| Put each part's amount in the terms too | Up to 50 amounts in each of 50 requests |

**Cost.** Up to 17 characters in the terms of a part, if the full refund covers several legs, and up to 17 more if a part has no call.

**Since 0.6** the terms also have [the total](resent-full-refund-takes-more.md).

**What stayed until 0.6.** If no part reached the gateway, there are no terms to read. With that funded leg alone, a full refund of 800 comes back as 200, and the rest stays refundable.
The backup and the gateway's record are the same as for a full refund of 200 that came before the late failure and needed no call, so no rule gets both right.
Refusing both seemed to lose a refund that had succeeded. But its client has the parts in its first answer, and can send those, so both now get `parts_unknown`.

**Test.** `ResentFullRefundTest`, from `takesNoLegThatWasCapturedLater` to `takesNothingOfALegThatAnUnsentRefundHadTaken`. `andBesideAPartThatTheGatewayShows` and `aPartThatNeverLeftIsNotTakenForOneWithoutACard` cover the second set of bits.
`norIsOneOfAFullRefundThatLeftNoTrace` covers the last case.
