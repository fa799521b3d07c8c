# sole-sale-proves-no-switch

**Found by** fresh seeds of `trailing-stories`, 9100007 and 9300008. It is **open** for callers of the API. Nothing is lost.

**How it shows.** The store is down, and the operator runs `archive trail`. The only sale after that gets 504, until another sale comes or the store returns.

**Cause,** by reading the traces. The sale came within 100 ms of the switch, before its shard's gate had opened. So it doesn't count as [proof of the switch](store-that-missed-the-switch-looks-complete.md).

`ArchiveTrailingIT` then met it once, after commands had been made to exit sooner: `archive trail` returned about 15 ms after the switch. The command now waits a second before it returns, which narrows the gap and proves nothing.

**Left to try.** Show the state `open` only once every gate has opened.

**Test.** `RareSeedsTest.aSoleSaleJustAfterASwitchIsConfirmed` is expected to fail.
