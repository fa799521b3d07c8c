# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Backup and restore.
plant no-backup-hold restore:12 backup/BackupBarrier 'return !holds.isEmpty();' 'return false;'
plant copy-acts-unpromoted promotion:1 backup/RestoredSettings 'for (Intake kind : Intake.values())' 'for (Intake kind : new Intake[] {Intake.PAYOUTS, Intake.REFUNDS})'
plant webhook-after-restore promotion:1 events/WebhookSuspension '!isSuspended(webhook, placement)' true
plant lost-cursor promotion:1 api/Cursor 'survives.test(this, point)' true
plant reversal-before-void faults:22 gateway/InFlightCall 'dispatcher.waitsForVoid(call.ref())' false
plant reference-per-attempt restore:3 gateway/References 'isRetriedWhenDeclined(ref) ?' 'true ?'
plant no-search-first ClaimedNewTest payments/ResentPayments 'RecoveryStage.of(exchange.placement()) == RecoveryStage.LIVE' true
plant give-up-while-searching resend:1 leader/CheckoutLeader 'calls::isLookingUp' '_ -> false'
plant send-open-transfer promotion:1 recovery/HeldCalls '.placement()).hasResumed();' '.placement()) != RecoveryStage.STANDBY;'
plant replay-unshown promotion:1 payments/ResentPayments 'return hasResumed(exchange)' 'return true'
plant lose-late-fact lost-history:4 backup/LostPayments 'new ReconcileCommand.TakeBack(row, parent)' 'new ReconcileCommand.BookRow(row)'
plant fail-while-held-up early-resend:1 payments/ResentPayments 'RecoveryStage.isOutwaited(exchange.placement())' true
plant reuse-lost-id early-resend:1 payments/ResentPayments '.filter(hasTerms)' ''
plant no-undo-search lost-history:1 checkout/Reinstatement 'if (sign != null || checkout.phase()' 'if (checkout.phase()'
plant reason-forgotten early-resend:1 checkout/Reinstatement 'reason.name().equalsIgnoreCase(nameIn(undoing))' false
plant cancel-while-held restored-legs:1 recovery/Recovery 'if (isLookingUp(id))' 'if (false)'
plant read-record-early lost-history:2 recovery/DoubtedCheckouts '&& isRecordWhole()' '&& hasAllRows'
plant late-fact-before-record lost-history:8 reconcile/CheckoutBooks '|| shard.restoration().doubts(checkout, charge)' ''
plant failed-late-as-declined lost-history:3 checkout/Restoration 'saved.row() != Declines.Row.NOT_TAKEN' false
plant refund-again-after-end lost-history:5 checkout/Clawbacks 'shard.restoration().takesFactsAsLate()' false
plant leg-terms-forgotten restored-legs:1 checkout/Reinstatement 'partOf(charge), terms,' 'partOf(charge), LegTerms.WHOLE,'
plant leg-void-undoes restored-legs:1 checkout/Reinstatement '&& hasLegsThatEndAlone(voiding)' '&& voiding == null && hasLegsThatEndAlone(voiding)'
plant doubt-not-shown restored-legs:1 api/Views 'Restoration.isHoldInDoubt(checkout)' false
plant capture-before-resume restored-legs:1 recovery/Recovery 'isNewCapture.test(checkout)' false
