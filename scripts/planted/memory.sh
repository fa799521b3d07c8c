# shellcheck shell=bash
# The bounds on a shard's memory.
plant follower-heap-unheard full-heap:2 directory/HeapNews 'note(news.node(), news.byKind())' 'note(news.node(), Map.of())'
plant entries-not-counted full-heap:2 checkout/CheckoutSize '2 * order.formBytes()' 'order.formBytes()'
plant uncommitted-not-counted full-heap:2 admission/MemoryRoom 'getAsLong() + uncommittedBytes' 'getAsLong()'
plant crowd-needs-no-room full-heap:1 admission/MemoryRoom 'hasRoom = hasRoomFor(Work.SHOPPER)' 'hasRoom = true'
plant due-shoppers-need-no-room full-heap:1 leader/CheckoutExpiry 'memory.hasRoomFor(Work.SHOPPER)' true

# Admission of every kind of write.
plant writes-go-unasked job-floods:1 api/Exchange 'effects == 0 && !queue.admits(nowMs)' false
plant one-share-for-all job-floods:1 admission/QueueShare 'isOutnumbered() ||' ''
