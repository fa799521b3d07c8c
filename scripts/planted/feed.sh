# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Rows that are ticked off ahead of their records.
plant scan-ignores-ticks split-open-rows reconcile/Matching 'ticker.seqOf(booked.subject(), key) != RowTicker.NOT_TICKED ||' ''
plant duplicate-passes-for-ticked split-open-rows reconcile/Matching '== straggler.row.seq()' '!= RowTicker.NOT_TICKED'
plant child-lacks-ticks split-open-rows reconcile/TickedRows 'subject.equals(ANY) || subjects.test(subject)' 'subject.equals(ANY)'
plant open-rows-stay split-open-rows reconcile/Matching 'rows.stragglers() <= FEW' true

# Where a row ends, and where the feed does.
plant capped-page-is-the-end careless-feed-reconcile gateway/FeedRead '(source.hasServedMoreThan(count) || count == 0)' true
plant last-row-is-believed careless-feed-reconcile gateway/FeedRead 'records.getLast().isSameAs(row.cells)' true
plant emptied-feed-is-the-end emptied-feed-reconcile reconcile/FeedReader '!first.isEmpty() || witness.isEmpty()' true
