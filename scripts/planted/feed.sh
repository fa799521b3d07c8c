# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Rows that are ticked off ahead of their records.
plant scan-ignores-ticks split-open-rows:1 reconcile/Matching 'ticker.seqOf(booked.subject(), key) != RowTicker.NOT_TICKED ||' ''
plant duplicate-passes-for-ticked split-open-rows:1 reconcile/Matching '== straggler.row.seq()' '!= RowTicker.NOT_TICKED'
plant child-lacks-ticks split-open-rows:2 reconcile/TickedRows 'subject.equals(ANY) || subjects.test(subject)' 'subject.equals(ANY)'
plant open-rows-stay split-open-rows:3 reconcile/Matching 'rows.stragglers() <= FEW' true

# Where a row ends, and where the feed does.
plant capped-page-is-the-end careless-feed-reconcile:1 gateway/FeedRead '(source.hasServedMoreThan(count) || count == 0)' true
plant last-row-is-believed careless-feed-reconcile:1 gateway/FeedRead 'records.getLast().isSameAs(row.cells)' true
plant emptied-feed-is-the-end emptied-feed-reconcile:2 reconcile/FeedReader '!first.isEmpty() || witness.isEmpty()' true
