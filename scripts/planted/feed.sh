# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Rows that are ticked off ahead of their records.
plant scan-ignores-ticks split-open-rows reconcile/Matching 'ticker.seqOf(booked.subject(), key) != RowTicker.NOT_TICKED ||' ''
plant duplicate-passes-for-ticked split-open-rows reconcile/Matching '== straggler.row.seq()' '!= RowTicker.NOT_TICKED'
plant child-lacks-ticks split-open-rows reconcile/TickedRows 'subject.equals(ANY) || subjects.test(subject)' 'subject.equals(ANY)'
plant open-rows-stay split-open-rows reconcile/Matching 'rows.stragglers() <= FEW' true
