package pay.tessaly.cluster.replica;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.PeerLink.Kind;
import pay.tessaly.cluster.statemachine.Continuity;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.ShardLog;

/**
 * Keeps one replica's {@link Continuity}. If most replicas start together, all may be on old snapshots, and the shard
 * could charge again for payments that it has forgotten. So it holds requests back until it has compared its state with
 * the gateways' feeds.
 *
 * <p>A replica starts in doubt. It is assured once so many peers are assured that the rest can't have committed
 * anything alone. Otherwise it takes its leader's verdict. Nothing is saved, since a start of all replicas raises the
 * doubt again.
 */
final class ContinuityWatch implements Continuity {
    private static final Logger LOG = LoggerFactory.getLogger(ContinuityWatch.class);

    /**
     * How long a comparison counts as about to end. Together with an election, it is less than a router waits for an
     * answer.
     */
    private static final long IMMINENT_MS = 2500;

    private static final long WATCHED_MS = 20_000;
    private static final long OVERDUE_MS = 60_000;

    /** How long a peer's message counts. The peer repeats it at each tick while it is true. */
    private static final long WORD_STANDS_MS = 1000;

    private static final long NEVER = Long.MIN_VALUE / 2;

    private enum State {
        DOUBTED,
        ASSURED,
        BROKEN,
        /** An operator has accepted the loss, and intake is paused. */
        ACCEPTED;

        static final List<State> ALL = List.of(values());
    }

    /** @param id differs for each time that the peer is in doubt */
    private record Doubt(long id, long heardMs) {}

    private final Loop loop;
    private final PeerLink link;
    private final ShardLog log;
    private final Claim claim;
    private final LossConsent consent;
    private final Rollbacks rollbacks;
    private final RollbackNotice notice;
    private final Shard shard;
    private final WarmUp warmUp;

    private final Map<Integer, Boolean> assuredPeers = new HashMap<>();
    private final Map<Integer, Doubt> doubts = new HashMap<>();
    private final Set<Long> settledDoubts = new HashSet<>();
    private State state = State.DOUBTED;
    private Predicate<String> repeatable = _ -> false;
    private Predicate<String> cleared = _ -> false;
    private List<Match> records = List.of();

    /** An assured peer's, since this replica's own may be from an old disk. */
    private QuorumMark vouchedMark = QuorumMark.ALL_IN;

    private String evidence = "";
    private long doubtId;
    private long sinceMs = NEVER;
    private long ledMs = NEVER;
    private long acceptedMs = NEVER;

    /** Whether it has seen for itself that a majority can't vouch for the past. Every peer that hears so falls into doubt too. */
    private boolean knowsOfGap;

    /** Whether its doubt is only that of a newcomer with all that an assured host had. Such a doubt is no sign of a restart. */
    private boolean hasOnlyMoved;

    private boolean hasStarted;
    private boolean mayAccept;
    private boolean isTold;
    private boolean readsForOthers;

    ContinuityWatch(Reactor reactor, PeerLink link, ShardLog log, Claim claim, Replicas.Shared shared, Shard shard) {
        loop = reactor.loop();
        notice = new RollbackNotice(reactor, shard.id(), shared.rollbacks().setting);
        this.link = link;
        this.log = log;
        this.claim = claim;
        consent = shared.lossConsent();
        rollbacks = shared.rollbacks();
        warmUp = shared.warmUp();
        this.shard = shard;
    }

    /**
     * The replica's last host has handed over its log and its term. If that host was in doubt, this replica's doubt
     * counts as a restart's would.
     */
    void succeed(HandoffState lastHost) {
        hasOnlyMoved = lastHost.wasAssured() && !hasStarted;
    }

    /** An operator has given the name under which this replica's last run was stuck. */
    void allowLoss() {
        mayAccept = true;
    }

    /**
     * Only the first call counts.
     *
     * @param isWhole whether the shard has no past, or an archive has vouched for that
     */
    void start(boolean isWhole, RestartGuard passed) {
        if (hasStarted) {
            return;
        }
        hasStarted = true;
        if (passed.hasAcceptedLoss() && !isWhole) {
            accept();
        } else if (isWhole || areEnoughAssured()) {
            state = State.ASSURED;
            hasOnlyMoved = false;
        } else {
            warmUp.onJointStart();
            doubt(passed.restsOnReports());
        }
    }

    boolean hasStarted() {
        return hasStarted;
    }

    /**
     * Raises the doubt again. The peer that an operator has given up may have been the only one with the latest
     * commits, if the other disks are old.
     */
    void onForcedStart() {
        assuredPeers.clear();
        if (isAssured()) {
            doubt(true);
        }
    }

    private void doubt(boolean isFirstHand) {
        knowsOfGap = isFirstHand;
        vouchedMark = QuorumMark.ALL_IN;
        state = State.DOUBTED;
        sinceMs = loop.nowMs();
        doubtId = claim.number() + sinceMs;
        ledMs = NEVER;
        isTold = false;
        if (claim.isRequired()) {
            assuredPeers.clear();
        }
        broadcast(state);
    }

    private void assure() {
        state = State.ASSURED;
        hasOnlyMoved = false;
        rollbacks.set(shard.id(), false);
        settledDoubts.clear();
        doubts.values().forEach(doubt -> settledDoubts.add(doubt.id));
    }

    private void accept() {
        assureForGood();
        state = State.ACCEPTED;
        acceptedMs = loop.nowMs();
        broadcast(state);
    }

    private void assureForGood() {
        assure();
        ledMs = NEVER;
        mayAccept = false;
    }

    void tick(boolean hasLeader, boolean leads) {
        long nowMs = loop.nowMs();
        if (state == State.DOUBTED && hasLeader && ledMs == NEVER) {
            ledMs = nowMs;
        }
        if (state == State.ACCEPTED) {
            acceptedMs = hasLeader ? acceptedMs : nowMs;
            state = nowMs - acceptedMs > WORD_STANDS_MS ? State.ASSURED : state;
        }
        notice.tick();
        rollbacks.setAwaited(shard.id(), leads && !isImminent() ? awaited() : List.of());
        if (leads && state != State.DOUBTED) {
            notice.keep(isBroken(), rollbacks.lastRunMs());
        }
        mayAccept &= isWatched();
        long patienceMs = mayAccept ? WATCHED_MS : OVERDUE_MS;
        if (isBroken() || (state == State.DOUBTED && ledMs != NEVER && nowMs - ledMs > patienceMs)) {
            needOperator();
        }
        if (state != State.ASSURED) {
            // Only a leader announces a loss. A follower may have missed that an operator accepted it, and would make
            // the shard refuse requests again.
            broadcast(isBroken() && !leads ? State.DOUBTED : state);
        }
    }

    private void needOperator() {
        if (mayAccept) {
            if (consent.requirePause(loop.nowMs())) {
                accept();
            }
        } else if (!isTold) {
            isTold = true;
            String what = isBroken()
                    ? "has lost confirmed writes: " + evidence
                            + ". So most of its replicas run on old copies of their data folders."
                            + " Most requests are refused. Stop the nodes, and put the newest folders back"
                    : "holds requests back: most of its replicas have started together, and it can't compare"
                            + " their data folders with each gateway's settlement feed. Mend the feed, or close its"
                            + " gateway if that is retired";
            consent.offer(
                    shard.id(),
                    log.applied(),
                    loop.nowMs(),
                    name -> LOG.error(
                            "shard {} {}. Failing that, restart this node with --accept-data-loss={} to go on with intake"
                                    + " paused. Then reconcile, and resume",
                            shard.id(),
                            what,
                            name));
        }
    }

    private void broadcast(State word) {
        if (claim.isRequired()) {
            link.broadcast(
                    Kind.CONTINUITY,
                    out -> out.choice(word)
                            .number(doubtId)
                            .flag(knowsOfGap)
                            .text(evidence)
                            .flag(hasOnlyMoved));
        }
    }

    void receive(int from, boolean isFromLeader, Decoder message) {
        State theirs = message.choice(State.ALL);
        long id = message.number();
        // From an assured peer, that says whether it was a comparison that closed the gap.
        boolean isGapKnown = message.flag();
        switch (theirs) {
            case DOUBTED -> {
                message.text();
                onDoubt(from, id, isGapKnown, message.remaining() > 0 && message.flag());
            }
            case ASSURED -> {
                if (id == doubtId && !isAssured()) {
                    onPeer(from, true);
                    if (isFromLeader || isAssured()) {
                        assure();
                        ledMs = isGapKnown ? loop.nowMs() : NEVER;
                    }
                }
            }
            case BROKEN -> {
                if (loop.nowMs() - acceptedMs > WORD_STANDS_MS) {
                    refute(message.text());
                }
            }
            case ACCEPTED -> {
                if (state != State.ACCEPTED) {
                    assureForGood();
                    acceptedMs = loop.nowMs();
                }
            }
        }
    }

    /**
     * A replica that never stopped may have missed the last commits, so it falls into doubt too once a majority is in
     * doubt. Replicas that have only moved don't count towards that. Else two moves within a second would hold the
     * shard's payments until every feed is compared.
     */
    private void onDoubt(int from, long id, boolean isGapKnown, boolean hasMoved) {
        if (!hasMoved) {
            doubts.put(from, new Doubt(id, loop.nowMs()));
        }
        assuredPeers.remove(from);
        long doubters = doubts.values().stream()
                .filter(doubt -> !settledDoubts.contains(doubt.id) && loop.nowMs() - doubt.heardMs < WORD_STANDS_MS)
                .count();
        if (state == State.ASSURED && (doubters >= shard.majority() || (isGapKnown && !settledDoubts.contains(id)))) {
            doubt(false);
        }
        if (isAssured()) {
            link.send(
                    from,
                    Kind.CONTINUITY,
                    out -> out.choice(State.ASSURED).number(id).flag(isWatched()));
        }
    }

    /** Below V0_6, a peer counts as assured if it has never been heard starting. */
    void onRollCall(int from, boolean takesPart) {
        if (!claim.isRequired()) {
            onPeer(from, takesPart && assuredPeers.getOrDefault(from, true));
        }
    }

    void onReport(int from, Report report) {
        onPeer(from, report.standing().isAssured());
        if (report.standing().isAssured()) {
            vouchedMark = report.mark();
        }
    }

    private void onPeer(int from, boolean isAssured) {
        assuredPeers.put(from, isAssured);
        if (state == State.DOUBTED && hasStarted && areEnoughAssured()) {
            assure();
            ledMs = NEVER;
        }
    }

    private boolean areEnoughAssured() {
        long unsure = IntStream.range(0, shard.replicas())
                .filter(each -> !assuredPeers.getOrDefault(each, false)
                        && !(claim.isRequired() ? vouchedMark : log.mark()).saysOut(each))
                .count();
        return unsure < shard.majority();
    }

    @Override
    public boolean isAssured() {
        return state == State.ASSURED || state == State.ACCEPTED;
    }

    @Override
    public boolean isBroken() {
        return state == State.BROKEN;
    }

    @Override
    public boolean isAnyBroken() {
        return rollbacks.exist() || notice.isAnyPosted();
    }

    @Override
    public long lostSinceMs() {
        return notice.lostSinceMs();
    }

    @Override
    public void allowRepeats(Predicate<String> ids) {
        repeatable = ids;
    }

    @Override
    public boolean mayRepeat(String id) {
        return isBroken() && repeatable.test(id);
    }

    @Override
    public void clear(Predicate<String> ids) {
        cleared = ids;
    }

    @Override
    public boolean isCleared(String id) {
        return state == State.DOUBTED && cleared.test(id);
    }

    @Override
    public boolean isImminent() {
        return state == State.DOUBTED && (ledMs == NEVER || loop.nowMs() - ledMs < IMMINENT_MS);
    }

    @Override
    public boolean isWatched() {
        return !isAssured() || loop.nowMs() - ledMs < WATCHED_MS;
    }

    @Override
    public void onReadingForOthers() {
        readsForOthers = true;
    }

    /** Whether a comparison may be under way that a new leader would begin anew. One that is stuck holds no leader for long. */
    boolean needsItsLeader() {
        return (readsForOthers || state == State.DOUBTED) && loop.nowMs() - ledMs < WATCHED_MS;
    }

    @Override
    public void onCompared(List<Match> compared) {
        records = compared;
        if (state == State.DOUBTED && awaited().isEmpty()) {
            ledMs = loop.nowMs();
            assure();
        }
    }

    @Override
    public boolean hasMatched(int record) {
        return state == State.DOUBTED
                && record < records.size()
                && records.get(record).upToMs() >= sinceMs;
    }

    @Override
    public List<String> awaited() {
        return records.stream()
                .filter(record -> state == State.DOUBTED && record.upToMs() < sinceMs)
                .map(Match::name)
                .toList();
    }

    @Override
    public void refute(String found) {
        if (!isBroken()) {
            state = State.BROKEN;
            rollbacks.set(shard.id(), true);
            evidence = found;
            isTold = false;
        }
    }
}
