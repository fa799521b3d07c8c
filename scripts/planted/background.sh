# shellcheck shell=bash
# Followers that apply on a background thread.
plant loan-drops-a-batch tick-faults replica/LazyApplier 'int left = applied; left > 0;' 'int left = batches.size(); left > 0;'
