# A review of the design

A reader who wrote none of the code followed one checkout from the socket to the ledger, and checked three changes that
authors had made to their own fault tests.

## The tests

| Change | As strict as before? | Now |
| --- | --- | --- |
| `restore` pages the breaks by `next`, since they lost `more` | Yes. `next` is given exactly when `more` was true, and the breaks must equal the forgotten payments, so a lost page fails | The same, written more plainly |
| `console` waited 3 s before its last checks | No. The list of stuck checkouts is never reused, yet it got the wait too, and an overview can be only 1.8 s old | The list is checked at once, and the overview after 1.8 s. A missing count fails |
| `Driver.progress` showed any unknown call as being saved | No. The check that every open call is driven couldn't fail, and the console would have hidden a lost call | The driver keeps a held success until it is committed, which is one map look-up fewer for each capture |

The planted bug `call-not-driven` shows that the last check can fail again, at seed 3. `no-undo-search` is found at
seed 629, so the few seeds of an ordinary build wouldn't catch it. `new-key-on-retry` no longer matched the source, which
stopped `scripts/plant-bugs.sh` at its third bug. It matches again.

## The code

- An outbox batch was built and then copied to add one field. It is built once.
- Five places skipped a reply's verdict by hand. They use `Reply.valueOf`.
- `Server` both wired a node and listed its routes. The list is now `Routes`.
- The finance routes share one way to ask the home shard, and one unused method is gone.

## Left alone

- No Java file has 400 lines. The longest, `Consensus`, has about 360.
- The other repeats in `base`, `money`, `cluster` and `server`, among the 40 largest, are alike only in shape: accessors,
  constructors, option lists and MicroRaft's builders. `Refund` and `Payout` look alike but post to different books.
- The search-first rules of a restored cluster run through `Driver` and `Resolution`. They are the main clutter left on a
  checkout's path, and deserve a class of their own.
- A new checkout's command is decoded twice on the leader: once to decide on admission, and once to apply it.
- Every flag of `tpay node` has a use.
