# shellcheck shell=bash
# The bounds on a shard's memory.
plant follower-heap-unheard full-heap:2 directory/HeapNews 'note(news.node(), news.byKind())' 'note(news.node(), Map.of())'
plant entries-not-counted full-heap:2 checkout/CheckoutSize '2 * order.formBytes()' 'order.formBytes()'
plant uncommitted-not-counted full-heap:2 admission/MemoryRoom 'getAsLong() + uncommittedBytes' 'getAsLong()'
plant crowd-needs-no-room full-heap:1 admission/MemoryRoom 'hasRoom = hasRoomFor(work, gateway)' 'hasRoom = true'
plant due-shoppers-need-no-room full-heap:1 leader/CheckoutExpiry 'memory.limitsFor(Work.SHOPPER, place)' SagaBytes.Limits.NONE
plant refused-capture-wakes woken-checkouts:1 leader/CheckoutLeader 'if (refusal == null) {' 'if (true) {'
plant gateways-have-no-own-room woken-checkouts:2 admission/MemoryRoom 'OWN_PARTS = 0.25' 'OWN_PARTS = 0'
plant leg-cancels-need-no-room woken-checkouts:3 admission/ShardAdmission 'memory.takeToWake(Work.CANCEL, hold.mostBytes(), gateway)' true
plant read-passes-need-no-room woken-checkouts:4 gateway/WaitingShoppers 'passed && takeRoom(wait)' passed
plant expiry-takes-the-clients-room woken-checkouts:6 admission/MemoryRoom 'FOR_ENDING = FOR_CHECKOUTS / 2' 'FOR_ENDING = 1'

# Admission of every kind of write.
plant writes-go-unasked job-floods:1 api/Exchange 'effects == 0 && !queue.admits(nowMs)' false
plant one-share-for-all job-floods:1 admission/QueueShare 'isOutnumbered() ||' ''
