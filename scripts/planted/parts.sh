# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# State that an image lacks. In the first, loading and saving agree with each other, so only a later command can tell.
plant marks-not-saved parts:1 ledger/Ledger 'out.list(postedUpTo.entrySet(),' 'out.list(Map.<Integer, Long>of().entrySet(),'
plant watches-not-loaded parts:1 checkout/Orchestrator 'watchedHolds.addAll(in.list(Decoder::text));' 'in.list(Decoder::text);'
plant section-not-saved parts:1 part/Sections 'for (Part part : existingAt(level, parts)) {' \
  'for (Part part : existingAt(level, parts)) { if (level.atLeast(TAGGED_SINCE) && part.tag() == PartTag.WEBHOOKS) continue;'

# State that a split or an upgrade drops.
plant watches-not-taken parts:1 checkout/Handover 'shard.watchedHolds().addAll(in.list(Decoder::text));' 'in.list(Decoder::text);'
plant keys-not-given parts:3 checkout/Handover 'write(given::contains, out);' 'write(_ -> false, out);'
plant keys-not-given-at-0.4 parts-0.4:9 split/SplitState 'level() == FeatureLevel.V0_4' false
plant parent-drops-its-own parts:1 checkout/Handover 'watched.forEach(shard.watchedHolds()::remove);' 'shard.watchedHolds().clear();'
plant record-not-copied parts:1 split/SplitState 'history.append(record.kind(), record.key(), value::copyRest);' \
  'history.append(record.kind(), record.kind() == Stored.ENDED_LEG ? "" : record.key(), value::copyRest);'
plant upgrade-drops-watches parts:1 checkout/Orchestrator 'level = next;' 'level = next; watchedHolds.clear();'

# A part that nothing fills.
plant part-stays-empty parts:1 search/SearchDuty 'if (indexer.step())' 'if (false)'

# A change that isn't in the log.
plant query-changes-state parts:1 reconcile/Reconciler 'ReconcileQuery query = ReconcileQuery.read(in);' \
  'ReconcileQuery query = ReconcileQuery.read(in); state.atGateway().add("USD", 1);'

# A duty that runs before its part exists.
plant duty-before-its-level upgrade-books-0.2:5 part/Duties 'level.atLeast(tag.since())' true
