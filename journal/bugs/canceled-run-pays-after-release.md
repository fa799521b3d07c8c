# canceled-run-pays-after-release

**Found by** a model-run test of the books.

**How it showed.** A wrong run waited under a hold on all. A script canceled it, got the answer, and released the hold. The run paid sellers. No fault was needed.

**Cause.** The cancel was answered once the home shard had it, and reached the other shards with the next tick. The release was copied to every shard by the API node at once, and overtook it.
`resume payouts`, which goes through the directory, could overtake it likewise.

**Fix.** A cancel is answered only when every ledger shard has it (`NoticeWait`), and with 504 after 3 s otherwise. So nothing that follows an answered cancel can overtake it, whatever way it takes.
A release is no longer copied by the API node: it travels behind the cancel in the home shard's notices, so the order also holds after a 504. Placing a hold keeps its shortcut, since that may overtake anything.

Sending the cancel straight to each shard was the first idea. It can arrive before the run's start, where it does nothing.

**Cost.** A cancel and a release take about 0.2 s longer, and a cancel gets 504 while a ledger shard is down. One new query and one new command, which wait for the level of 0.4.

**Test.** `RunCancelTest`.
