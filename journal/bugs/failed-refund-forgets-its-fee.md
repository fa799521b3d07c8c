# failed-refund-forgets-its-fee

**Found by** a model-run test, once. A failed refund with `"fee": 0` was repeated without `fee`, and got 200 where its checker expected 409.

**Cause.** A repeat is the same request if it comes to the same fee and tax, so that it may spell a default out. A refund that fails at once, as `exceeds_captured` or `checkout_not_completed`, reserves nothing, and took 0 for its default fee and tax.
So leaving `fee` out looked like `"fee": 0`, in either order, and the same went for `tax`. A repeat that spelled out the true default got 409. No money moved wrongly, and a refund that the gateway declined was judged rightly.

**Fix.** From level 0.7 such a refund stores the leg's proportional share, and what its request made of that. A repeat is compared with these. The fee and tax that it shows are unchanged. One that failed before the upgrade is judged as before, since its request wasn't kept.

| Considered | Verdict |
| --- | --- |
| Compare the fields as they were sent | `"fee": 0` on a leg with no fee only spells the default out, and would get 409 |
| Read the leg at each repeat | The checkout may have been evicted, and the stored refund still couldn't tell `"fee": 0` from `"tax": 0` |
| Give the refund the proportional shares | It would show a fee that was never reserved, and clients would see a change |

**Test.** `RefundTest.aRepeatIsJudgedAlikeWhetherTheRefundFailedAtOnceOrNot`.
