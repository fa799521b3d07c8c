# shellcheck shell=bash
# Sourced by plant-bugs.sh.

plant admit-every-capture capture-burst:1 admission/ShardAdmission \
  'capture(hold, gateway, calls, hold.order().timeoutS() * 1000L)' null
plant run-takes-all payout-run:1 admission/ShardAdmission 'GatewayBudget.takeSpare(gateways, work, wanted, loop.nowMs())' wanted
plant fixed-timeout slow-gateway:3 gateway/CallTimeouts 'MAX_MS = 20_000' 'MAX_MS = 5000' 'LONGEST_MS = 30_000' 'LONGEST_MS = 5000'
plant strays-are-a-limit stray-refusals:1 admission/RateController 'wasVain ? vainCuts + 1 : 0' 0
plant poll-without-end pending-payouts:1 gateway/PollSchedule 'pendingAnswers <= PROMPT_POLLS' true 'ageMs / 2' 0L
plant no-fsync faults:1 store/Segments 'file.sync();' ''
plant no-fence faults:4 gateway/InFlightCall '!dispatcher.mayMake(this)' false
plant new-key-on-retry faults:2 gateway/HttpGateway 'References.key(' '++sent + References.key(' \
  'private final References references;' 'private final References references; private int sent;' \
  'private static String keyOf(' 'private String keyOf('
plant no-outbox-dedup faults:14 ledger/Ledger 'number == mark + 1' true
plant no-restart-rule faults:1 replica/RestartGuard 'private @Nullable LogPosition floor;' 'private LogPosition floor = LogPosition.EMPTY;'

# The console.
plant call-not-driven console:3 gateway/CallDispatcher 'calls.add(inFlightCall' 'if (!inFlightCall.isOver()) calls.add(inFlightCall'

# Storage, reads and the gateway's keys.
plant ack-before-fsync faults:99 store/ShardLog 'held.isEmpty() && wal.isDurable(writtenUpTo)' true \
  'return wal.isDurable(walPosition);' 'return true;' 'return wal.isDurable(standingUpTo);' 'return true;'
plant history-not-synced faults:5 store/ShardStore 'file().sync();' ''
plant unconfirmed-reads stale-leader:1 replica/ProposalBatcher 'reads.add(new Read(query, gate.forRead(reply)));' 'leaderRole.read(query, reply);'
plant replay-forgotten-key CallSafetyTest gateway/CallSafety 'case LookingUp _, GivenUp _ -> false' 'case LookingUp _ -> true; case GivenUp _ -> false' \
  'nowMs < untilMs' true
plant never-give-up rejections:1 gateway/HttpGateway 'yield GatewayResult.Nothing.REJECTED' 'yield GatewayResult.Nothing.NO_ANSWER'
plant give-up-unproved rejections:1 gateway/KeyBounds 'use.lastSentMs() + profile.inFlightMs() + lagMs()' 'use.lastSentMs()'
plant adopt-any-amount rejections:1 gateway/HttpAnswers 'Fingerprint.SHARED.of(operation) == fingerprint' true
plant refuse-when-unsure faults:34 route/Router 'call.undecided > 0' false
plant not-found-when-unsure overtaken-cancel:1 route/Router 'call.undecided > 1' false

# A gateway that breaks its word.
plant trust-any-500 HttpGatewayTest gateway/HttpAnswers 'hasText(answer.body(), "code", "internal_error")' true
plant believe-any-answer broken-bounds:12 gateway/HttpAnswers 'fingerprint.of(operation) == expected ?' 'true ?'
plant new-key-unclosed faults:89 gateway/CallSafety 'return !bounds.canPayTwice();' 'return true;'
plant expired-key-sent expired-keys:1 gateway/KeyBounds 'canPayTwice() && isInDoubt' false
plant trust-key-ttl CallSafetyTest gateway/CallSafety 'GatewayProfile.TOLERATED_KEY_TTL_MS / 2' 86_400_000
plant search-for-capture broken-bounds:6 gateway/HttpGateway 'profile().needsSearch(call.ref().kind())' true
plant keep-spare-hold broken-bounds:3 gateway/HoldSearch '!spare.isEmpty()' false
plant forget-first-reversal broken-bounds:16 gateway/EarlierAttempt 'made.succeeded() ?' 'false ?'
plant ignore-dropped-keys broken-bounds:3 gateway/CallDispatcher 'inFlightCall.mayHaveRunTwice()' false
plant prove-again-after-crash crashed-proofs:1 gateway/LongProofs 'saved != null' false
plant saved-proof-is-done crashed-proofs:1 gateway/LongProofs 'saved.leftMs() - passedMs' 0
plant any-refund-is-whole crashed-proofs:2 gateway/LongProofs 'case REFUND, PAYOUT -> true' 'case REFUND, PAYOUT -> false'
plant prove-again handed-proofs-short-keys:4 gateway/Briefings 'briefing.lastEntry() + 1 != leader.firstEntry()' true
plant handed-proof-is-done handed-proofs:1 gateway/CallSafety 'ending(), proofLeftMs(nowMs)' 'ending(), 0'
plant forget-never-sent rejections:1 gateway/KeyUse '? Others.NONE_OF_THIS_CLUSTER : others' '? others : others'
plant look-up-for-ever inherited-queue:1 gateway/InFlightCall 'enqueueAfterLookUp(this)' 'enqueue(this)'
plant no-canary CallSafetyTest gateway/CallSafety 'mayHaveRun() && !isFailedByOperator()' false
plant retry-without-pause faults:3 gateway/CallInDoubt ' && safety.maySend(nowMs)' ''
plant fail-while-unanswered stuck-calls:1 gateway/CallSafety 'else if (bounds.isIrreversible() || !bounds.mayFailUnseen())' 'else if (false)'

# Calls that rest as rows.
plant resting-success-forgotten faults:2 gateway/RestingCalls 'call.restoreSuccess(new Text(operation, 0, operation.length));' ''
plant resting-call-not-found console:1 gateway/CallTable 'resting.get(place).wake(key, ref);' ''
plant operators-wait-restarts LongWaitsTest gateway/CallSafety 'isWordSaved || ' ''
