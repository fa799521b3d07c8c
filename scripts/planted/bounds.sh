# shellcheck shell=bash
# Limits on what a node holds and sends.
plant hung-disk-holds-every-answer long-outages:7 store/ShardLog 'held.size() < MAX_HELD_MESSAGES' true
plant outbox-has-no-cap long-outages:9 leader/OutboxRoom 'MAX_OUTBOX_ENTRIES = 20_000' 'MAX_OUTBOX_ENTRIES = 20_000_000'
plant hung-history-piles-up long-outages:8 store/ShardWorker 'wal.pause();' ''
