# shellcheck shell=bash
# Work that is done on a background thread.
plant loan-drops-a-batch tick-faults:16 replica/LazyApplier 'int left = applied; left > 0;' 'int left = steps.size(); left > 0;'
plant copy-without-its-state LazyApplierTest replica/LazyApplier 'load(copy, image);' ''
plant decoded-records-skipped faults:20 reconcile/WaitingRecords 'decoded = next.isUsedUp() ? null : next;' 'decoded = null; scanned = history.end();'
