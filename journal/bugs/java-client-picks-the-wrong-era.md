# java-client-picks-the-wrong-era

**Found by** a model-run test of the fixes to restores. It was never released.

**How it showed.** A call with a long deadline outlasted a restore, took up the new era, and paid a payout that had failed.

**Cause.** The client took a whole call to be new, although an earlier attempt of it had reached the lost cluster.

**What failed.** The first fix let a call take up an era only if none of its attempts could have been saved. A new payment whose first attempt got a 503 was then refused for good.
Reading `GET /v1/era` before the first payment wouldn't have helped a process that runs through the restore, and costs every client a call.

**Since 0.7** the program [names the era](restore-charges-a-rejected-order.md), and all of the following is deleted.

**Fix in 0.6.** The refusal says how long ago the era began, in `Tpay-New-Within-Ms`. The client notes on its steady clock when it first sent each id, and takes the era up only for a younger one. No two clocks are compared, and a slow answer errs towards refusing.

**Test.** `ErasTest`.
