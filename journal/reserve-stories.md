# A leg's effect on a reserve is worked out again from what still stands

**The problem.** Release 0.7.0 looked only at what each entry did to the payable balance, and kept one sum of draws for each leg. Model-run tests found four
orders of events that this got wrong, in both directions. Each could have had a rule of its own, but they have one cause: the ledger didn't know what a credit undid.

**Options.** None was timed, since none adds work to a sale of a seller who has no debt.

| Option | Verdict |
| --- | --- |
| A second sum for each leg, of what came from the payable balance, which a credit cancels first | Wrong when a sale refills the reserve between two refunds, and the second fails |
| A sum of draws for each refund | A first refund that fails then gives back what the second would have taken, and pending funds still need their own rules |
| The checkout shard posts a deferred sale ahead of its early chargeback | The ledger alone knows whether the funds are due already. If they are, a payout can slip between the two |
| Replay all of a seller's debits | Exact across legs, but a win after two months would read every later refund of a large seller |
| **Replay the leg's standing debits** | Chosen |

`LegStory` lists a leg's debits, each with what the reserve had at its time. One function gives the story's effect. An entry changes the story, and the
difference of the two effects is posted. A debit that is undone leaves the list, so nothing of it remains.

A debt was a further way to lose a share: a chargeback makes a debt, the next sale repays it and holds nothing, and the dispute is won. `ForgoneShares` counts
what a debt kept from a reserve, and a credit makes up for what was forgone since its debit.

**Old state.** A leg with no story gets one from its entries in the journal, which never leave the disk, and from the sum of draws that 0.7.0 kept. The share
of a release that is rebuilt so goes by the present `bps`.

**Cost.** For sellers with a reserve: one record for each debit or credit of a leg, one look-up for each release of pending funds, and one record for a sale that repays a debt.

**Left.** What a debit had drawn passes only to later debits of its own leg. If one of another leg found the reserve empty meanwhile, the reserve ends with more than if
the first had never happened, though never with more than it had lost. What a chargeback ahead of its sale draws goes back with the sale, and is then held for the whole time.
