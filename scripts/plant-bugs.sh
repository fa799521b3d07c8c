#!/usr/bin/env bash
# Shows that the simulation finds bugs. Each is planted in a temporary copy of one source file.
# Usage: [SEEDS=20000] scripts/plant-bugs.sh [NAME...]
set -euo pipefail
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/simulation.sh"
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
wanted=" $* "
missed=0

# plant NAME SUITE FILE OLD NEW [OLD NEW...]
plant() {
  local name=$1 suite=$2 file source first
  [[ $wanted == "  " || $wanted == *" $name "* ]] || return 0
  file=$(find ./*/src/main -path "*/$3.java")
  source=$(<"$file")
  shift 3
  while (($#)); do
    [[ $source == *"$1"* ]] || fail "$name: $file no longer has the text: $1"
    source=${source//"$1"/"$2"}
    shift 2
  done
  mkdir "$scratch/$name"
  echo "$source" >"$scratch/$name/${file##*/}"
  "$JAVA_HOME/bin/javac" -nowarn -proc:none -cp "$classpath" -d "$scratch/$name" "$scratch/$name/${file##*/}"
  simulate "$scratch/$name:$classpath" "$suite" --seeds "${SEEDS:-20000}" >"$scratch/$name.log" || true
  if first=$(grep '^seed ' "$scratch/$name.log" | sort -n -k2 | sed -n 1p); then
    printf '%-22s %.170s\n' "$name" "$first"
  else
    printf '%-22s NOT FOUND: %s\n' "$name" "$(tail -1 "$scratch/$name.log")"
    missed=1
  fi
}

plant admit-every-capture capture-burst admission/ShardAdmission \
  'admit(false, Priority.CAPTURE, order.legCount(), order.timeoutS() * 1000L)' null
plant run-takes-all payout-run admission/ShardAdmission 'gateway.takeSpare(wanted, loop.nowMs())' wanted
plant fixed-timeout slow-gateway gateway/CallTimeouts 'MAX_MS = 30_000' 'MAX_MS = 5000'
plant strays-are-a-limit stray-refusals admission/AdaptiveRateLimit 'MAX_STRAY_SHARE = 0.6' 'MAX_STRAY_SHARE = -1'
plant poll-without-end pending-payouts gateway/PollSchedule 'pendingAnswers <= PROMPT_POLLS' true 'ageMs / 2' 0L
plant no-fsync faults store/Segments 'file.sync();' ''
plant no-fence faults gateway/Resolution '!driver.leader().holdsLease()' false
plant new-key-on-retry faults gateway/HttpGateway 'References.key(' '++sent + References.key(' \
  'private final References references;' 'private final References references; private int sent;'
plant no-outbox-dedup faults ledger/Ledger 'number == mark + 1' true
plant no-restart-rule faults replica/RestartRule 'private @Nullable LogPosition floor;' 'private LogPosition floor = LogPosition.EMPTY;'

# The finance team's work.
plant hold-ignored finance finance/Holds 'return stopAll() || !on(seller).isEmpty();' 'return stopAll();'
plant tax-remitted-twice finance finance/Remittances 'remitted.add(BigInteger.valueOf(asked.amount()))' 'BigInteger.valueOf(asked.amount())'
plant adjusted-twice finance finance/Adjustments 'known != null' false
plant sweep-forgotten finance finance/Sweep 'sweep.pending.addAll(in.list(Decoder::text));' 'in.list(Decoder::text);'

# The books.
plant held-for-good reconcile checkout/Refund 'context.clawbacks().review(Saga.ownerOf(key), seller, context);' ''
plant won-before-lost reconcile reconcile/Matching '!awaitsChargeback(fact)' true
plant reversal-at-full-price reconcile reconcile/Booked 'amount - step.withheld()' amount

# Parked holds.
plant page-left-unfinished holds saga/DeadlineIndex 'if (next < page.size())' 'if (false)'
plant deadlines-not-loaded holds saga/DeadlineIndex 'unpaged.addAll(in.list(Deadline::read));' 'in.list(Deadline::read);'
plant ended-hold-woken holds saga/ParkedSagas 'latest.position() == position' true
plant capture-after-expiry holds shard/CheckoutExpiry 'hasExpired(checkout) && !mustWait.test(id)' false
plant old-holds-not-parked old-holds shard/CheckoutExpiry 'unparked.addAll(orchestrator.undecidedCheckouts());' ''

# The console.
plant call-not-driven console gateway/Driver 'calls.add(resolution' 'if (!resolution.isOver()) calls.add(resolution'

# Backup and restore.
plant no-backup-hold restore backup/Cuts 'return !holdsUntilMs.isEmpty();' 'return false;'
plant no-search-first restore recovery/Recovery 'hold(call, driver::start)' 'driver.start(call)'
plant outwait-every-key resend recovery/Recovery 'Math.min(call.sinceMs(), backupAtMs)' 'Long.MIN_VALUE / 4'
plant give-up-while-searching resend shard/CheckoutTenure 'recovery.isLookingUp(checkout)' false
plant copy-acts-unpromoted promotion backup/RestoredSettings 'for (Intake kind : Intake.values())' 'for (Intake kind : new Intake[] {Intake.PAYOUTS, Intake.REFUNDS})'
plant send-open-transfer promotion recovery/Recovery 'stage() != RecoveryStage.REPLAYING' true
plant replay-unshown promotion backup/ResentTransfers 'if (!sighting.isOperation())' 'if (false)'
plant pay-overstated promotion backup/RestoreRoutes 'lost.overstated().entrySet(),' 'lost.overstated().headMap("").entrySet(),'
plant lose-late-fact promotion backup/LostPayments 'row.type().isLateFact()' false
plant webhook-after-restore promotion events/WebhookSuspension '!isSuspended(webhook, placement) &&' ''
plant lost-cursor promotion api/Cursor 'survives.test(this, point)' true
plant fail-unasked early-resend backup/ResentTransfers 'verdict(answer) == Verdict.WOULD_FAIL) {' 'verdict(answer) == Verdict.WOULD_FAIL) { exchange.write(shard, transfer, then); } else if (false) {'
plant fail-while-held-up early-resend backup/ResentTransfers 'RecoveryStatus.read(status).absenceIsProof()' true
plant fail-unsearched early-resend backup/ResentTransfers 'requireUnpaid(sighting);' ''
plant reversal-before-void faults gateway/Resolution 'driver.waitsForVoid(call.ref())' false
plant no-undo-search restore recovery/Recovery 'if (signs.isEmpty())' 'if (true)'
plant reason-forgotten early-resend recovery/Recovery 'reasonNamed(result.reason()))' 'Checkout.Reason.CANCELED)'
plant cancel-while-held early-resend recovery/Recovery 'checkout.phase().isUndecided()' 'checkout.phase() != Checkout.Phase.HELD'
plant reference-per-attempt restore gateway/References 'isRetriedWhenDeclined(ref) ?' 'true ?'

# The restart rule, a part at a time.
plant no-floor elections replica/RestartRule 'return hasReachedFloor() || (floor != null && !last.isBefore(floor));' 'return true;'
plant one-report elections replica/RestartRule 'peer == abandoned)' 'true)'
plant no-peer-term close-calls replica/RestartRule 'log.raiseTerm(each.term)' '{}'
plant no-nonce close-calls replica/RestartRule 'report.nonce != nonce || ' ''
plant floor-never-lowered elections replica/RestartRule '!unsure && furthest.isBefore(floor)' false
plant vote-not-spent elections raft/LogAdapter '.setVotedFor(self)' ''

# Quorum marks, a rule at a time.
plant out-without-leaving absences replica/QuorumKeeper 'QuorumMark.Stage.LEAVING' 'QuorumMark.Stage.OUT'
plant leaving-excuses absences store/QuorumMark 'stage == Stage.OUT && slot == other' 'excludes(other)'
plant out-acks-count absences raft/Consensus 'if (!owner.counts(from)) {' 'if (false) {' '!owner.counts(to)' false
plant out-vote-counts absences raft/Consensus ' && owner.counts(voter)' ''
plant out-stands absences raft/Consensus 'owner.counts(slot) && ' ''
plant own-disk-excuses absences replica/RestartRule 'report.mark.saysOut(peer)' '(report.mark.saysOut(peer) || log.mark().saysOut(peer))'
plant in-without-returning absences store/QuorumMark 'new QuorumMark(Stage.RETURNING, slot, term, inherited)' ALL_IN
plant new-host-unchecked absences replica/RestartRule 'return movingIn' 'return false'
plant witness-out absences replica/Inheritance '!testament.mark().excludes(witness)' true
plant old-host-out absences replica/Export '!store.log().mark().excludes(slot)' true
plant out-never-excuses dead-peer replica/RestartRule 'report.mark.saysOut(peer)' false
plant copy-forgets-mark dead-peer store/Checkpoint 'checkpoint.log.appliedMark = QuorumMark.read(in);' ''
plant stop-unprepared dead-peer replica/Departure '!released.contains(replica.shard())' false

# Regaining a leader, and ending an overload.
plant fixed-election-timeout slow-disks raft/Tasks 'task instanceof LeaderElectionTimeoutTask' false
plant impatient-leader slow-disks raft/Patience 'tookMs > SLOW_ELECTION_MS' false
plant retry-storm overload route/Circuit 'return open;' 'return false;' 'return (call.type ==' 'return true || (call.type =='
plant votes-behind-requests overload route/Inbox 'spentMs < SLICE_MS' true

# The fence, a part at a time.
plant long-lease elections replica/Leadership '< Consensus.LEASE_MS' '< 1000'
plant lease-from-answer elections replica/Leadership 'confirmedMs = round.sentMs' 'confirmedMs = loop.nowMs()'
plant no-wait-after-start close-calls raft/Consensus 'loop.nowMs() - startedMs > HEARTBEAT_TIMEOUT_MS' true
plant tenure-in-hand-over elections replica/Voter 'endLeadership(successor);' ''
plant stand-within-lease close-calls raft/Consensus 'loop.nowMs() - followedMs >= HEARTBEAT_TIMEOUT_MS' true

# Decisions, the time of day and node health.
plant key-without-lease decisions api/Exchange 'lane.view().settings().isValid(startedMs)' true
plant revoked-too-soon decisions api/Exchange SettingsLease.EXPIRED_EVERYWHERE_MS 0
plant no-gossip-walk decisions directory/Membership 'ping(peers.walk(++stepsWalked));' ''
plant keys-need-directory decisions directory/LeaseRenewal 'if (askedMs.isEmpty() ||' 'if (true ||'
plant own-clock-believed node-health health/ClusterClock 'offsetMs = agreed;' 'offsetMs = own;'
plant impaired-node-leads node-health directory/Roster 'last.heartbeat.health().impaired()' false
plant shared-trouble-impairs node-health health/OutlierDetector 'nowMs - agreedMs >= CONFIRM_MS' true
plant directory-not-sought new-addresses directory/DirectoryLocator 'found.isEmpty()' true

# Hand-overs under load.
plant drain-starved busy-drain replica/HandOver 'Consensus.ENTRIES_AN_APPEND' 'Consensus.MAX_LAG_ENTRIES' 'MAX_LAPSE_MS = 1000' 'MAX_LAPSE_MS = -1'
plant return-starved busy-return replica/HandOver 'Consensus.ENTRIES_AN_APPEND' 'Consensus.MAX_LAG_ENTRIES' 'MAX_LAPSE_MS = 1000' 'MAX_LAPSE_MS = -1'

# Damage and wrong folders.
plant no-position-salt damaged-histories store/HistoryChecksums 'Frames.salt(historyId, position + at)' 'Frames.salt(historyId, 0)' \
  'Frames.salt(historyId, position)' 'Frames.salt(historyId, 0)'
plant no-scrub damaged-histories store/Scrubber 'else if (from < upTo)' 'else if (false)'
plant repair-waits-for-load damaged-histories store/ShardStore 'history == null ? checkpointedEnd' 'history == null ? 0'
plant damage-taken-for-torn damaged-logs store/LogReader 'expected >= proven' true 'listener.onGap(Math.max(reached, from), position);' ''
plant loss-forgotten damaged-logs store/ShardLog 'return state.lost;' 'return LogPosition.EMPTY;'
plant no-lineage wrong-folder store/Lineage 'List<LogPosition> theirs = other.positions();' 'List<LogPosition> theirs = null; if (true) return false;'
plant no-probation wrong-folder replica/LineageCheck 'allowsAll = false;' ''

# Storage, reads and the gateway's keys.
plant ack-before-fsync faults raft/Consensus 'default -> log.whenDurable(send);' 'default -> send.run();' \
  'log.whenDurable(() -> onAppended(from, response))' 'onAppended(from, response)'
plant history-not-synced faults store/ShardStore 'file().sync();' ''
plant unconfirmed-reads stale-leader replica/Leadership 'reads.add(new Read(query, reply));' 'tenure.read(query, reply);'
plant replay-forgotten-key faults gateway/CallSafety ' || nowMs >= replayUntilMs' ''
plant never-give-up rejections gateway/HttpGateway 'yield Sighting.Nothing.REJECTED' 'yield Sighting.Nothing.NO_ANSWER'
plant give-up-unproved rejections gateway/CallSafety 'lastSentMs + profile.inFlightMs() + lagMs()' lastSentMs
plant adopt-any-amount early-resend gateway/HttpAnswers 'if (operation.fingerprint() == fingerprint)' 'if (true)'
plant refuse-when-unsure faults route/Router 'call.undecided > 0' false
plant not-found-when-unsure faults route/Router 'call.undecided > 1' false

# A gateway that breaks its word.
plant trust-any-500 broken-bounds gateway/HttpGateway 'HttpAnswers.isGatewaysOwnError(response.body())' true
plant believe-any-answer broken-bounds gateway/HttpAnswers 'operation.fingerprint() == fingerprint ?' 'true ?'
plant trust-search-lag broken-bounds gateway/CallSafety 'else if (isIrreversible())' 'else if (false)' 'canaries.due(ref, nowMs)' null
plant trust-key-ttl broken-bounds gateway/CallSafety 'GatewayProfile.TOLERATED_KEY_TTL_MS / 2' 86_400_000
plant search-for-capture broken-bounds gateway/HttpGateway 'PROFILE.needsSearch(call.ref().kind())' true
plant keep-spare-hold broken-bounds gateway/SpareHolds '!spare.isEmpty()' false
plant forget-first-reversal broken-bounds gateway/Resolution 'made.succeeded() ? made' 'false ? made'
plant no-canary stuck-calls gateway/CallSafety 'canaries.due(ref, nowMs)' null
plant fail-while-unanswered stuck-calls gateway/CallSafety 'copyUnanswered || origin != Origin.NOBODY' false

exit "$missed"
