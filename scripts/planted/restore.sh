# shellcheck shell=bash
# Sourced by plant-bugs.sh.

# Backup and restore.
plant no-backup-hold restore backup/BackupBarrier 'return !holdsUntilMs.isEmpty();' 'return false;'
plant no-search-first restore recovery/Recovery 'hold(call, dispatcher::start)' 'dispatcher.start(call)'
plant outwait-every-key resend recovery/Recovery 'Math.min(call.sinceMs(), backupAtMs)' 'Long.MIN_VALUE / 4'
plant give-up-while-searching resend leader/CheckoutLeader 'recovery.isLookingUp(checkout)' false
plant copy-acts-unpromoted promotion backup/RestoredSettings 'for (Intake kind : Intake.values())' 'for (Intake kind : new Intake[] {Intake.PAYOUTS, Intake.REFUNDS})'
plant send-open-transfer promotion recovery/Recovery 'stage() != RecoveryStage.REPLAYING' true
plant replay-unshown promotion payments/ResentTransfers 'if (!gatewayResult.isOperation())' 'if (false)'
plant pay-overstated promotion backup/RestoreRoutes 'lost.overstated().entrySet(),' 'lost.overstated().headMap("").entrySet(),'
plant lose-late-fact promotion backup/LostPayments 'row.type().isLateFact()' false
plant webhook-after-restore promotion events/WebhookSuspension '!isSuspended(webhook, placement) &&' ''
plant lost-cursor promotion api/Cursor 'survives.test(this, point)' true
plant fail-unasked early-resend payments/ResentTransfers 'verdict(answer) == Verdict.WOULD_FAIL) {' 'verdict(answer) == Verdict.WOULD_FAIL) { exchange.write(shard, transfer, then); } else if (false) {'
plant fail-while-held-up early-resend payments/ResentTransfers 'RecoveryStatus.read(status).absenceIsProof()' true
plant fail-unsearched early-resend payments/ResentTransfers 'requireUnpaid(gatewayResult);' ''
plant reversal-before-void faults gateway/InFlightCall 'dispatcher.waitsForVoid(call.ref())' false
plant no-undo-search restore recovery/Recovery 'if (signs.isEmpty())' 'if (true)'
plant reason-forgotten early-resend recovery/Recovery 'reasonNamed(result.reason()))' 'Checkout.Reason.CANCELED)'
plant cancel-while-held early-resend recovery/Recovery 'checkout.phase().isUndecided()' 'checkout.phase() != Checkout.Phase.HELD'
plant reference-per-attempt restore gateway/References 'isRetriedWhenDeclined(ref) ?' 'true ?'
