package pay.tessaly.engine.recovery;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Evicted;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.admission.BackgroundPace;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.ShardFeed;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.Restoration;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.part.EnclosingHistory;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.Difference;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.reconcile.ReconcileCommand;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Saga;

/**
 * Reads the record of each checkout that is {@link Restoration in doubt}, and commits what it shows. A record is whole once
 * the lost cluster's last request shows in the search, and its rows have become breaks. A parked hold is read only when a
 * request, its deadline or a row concerns it. Nothing is saved before that commit, so the next leader reads it all again.
 */
final class DoubtedCheckouts {
    private static final int MAX_READS = 128;
    private static final long AGAIN_MS = 5000;
    private static final long POLL_MS = 100;
    private static final long NEXT_ATTEMPT_MS = 1000;

    private record Row(Movement movement, OperationRef ref) {}

    private final Reactor reactor;
    private final Leader leader;
    private final BackgroundPace pace;
    private final Orchestrator shard;
    private final EnclosingHistory history;
    private final ShardFeed feed;
    private final Searches searches;
    private final SincePromotion sincePromotion;
    private final Consumer<GatewayCall> takeOver;
    private final References references;
    private final LostTerms terms;

    /** From when each is first met in doubt, until its open calls are taken over. */
    private final Set<String> reading = new LinkedHashSet<>();

    private final ArrayDeque<String> unread = new ArrayDeque<>();

    /** Until the resume, a lost refund is left to its client, who also has its note. */
    private final ArrayDeque<RestorationCommand.BookRefund> leftToClients = new ArrayDeque<>();

    private @Nullable LostRows lostRows;
    private boolean hasAllRows;
    private boolean proposedBegin;
    private boolean proposedEnd;
    private boolean resumed;
    private int reads;

    /** @param takeOver gets the calls that are open once a checkout is no longer in doubt */
    DoubtedCheckouts(
            Reactor reactor,
            Leader leader,
            Orchestrator shard,
            EnclosingHistory history,
            ShardFeed feed,
            Searches searches,
            SincePromotion sincePromotion,
            Consumer<GatewayCall> takeOver) {
        this.reactor = reactor;
        this.leader = leader;
        pace = new BackgroundPace(reactor.loop(), leader);
        this.shard = shard;
        this.history = history;
        this.feed = feed;
        this.searches = searches;
        this.sincePromotion = sincePromotion;
        this.takeOver = takeOver;
        terms = new LostTerms(leader, searches);
        references = new References(reactor.view().placement().clusterName());
        if (awaitsBegin()) {
            begin();
        }
    }

    /**
     * Commits that the shard was restored. That must come before any late fact, since a checkout in doubt must take
     * none until its record is read.
     */
    private void begin() {
        Placement placement = reactor.view().placement();
        if (!proposedBegin && !shard.ownership().isFilling()) {
            proposedBegin = true;
            leader.propose(new RestorationCommand.Begin(placement.clusterId()));
        }
    }

    /** Whether the shard has yet to commit that it was restored. Until then, every open checkout is in doubt. */
    boolean awaitsBegin() {
        Placement placement = reactor.view().placement();
        return !RecoveryStage.of(placement).hasResumed() && !shard.restoration().hasBegunIn(placement.clusterId());
    }

    private boolean doubts(Checkout checkout) {
        return shard.restoration().doubts(checkout) || (Restoration.isUnsettled(checkout) && awaitsBegin());
    }

    /** Whether the checkout is in doubt. If so, its record will be read. */
    boolean isLookingUp(String id) {
        if (reading.contains(id)) {
            return true;
        }
        boolean isDoubted =
                shard.ownership().owns(id) && findUnfinished(id) instanceof Checkout checkout && doubts(checkout);
        if (isDoubted) {
            reading.add(id);
            unread.add(id);
        }
        return isDoubted;
    }

    /** A capture that was pending and hidden when the record was read gets its row only afterwards. */
    private void onLostRow(Difference lost) {
        String id = lost.checkout();
        OperationRef capture = references.parse(lost.reference());
        if (!isLookingUp(id)
                && lost.either().type() == Movement.Type.CAPTURE
                && capture != null
                && shard.level().atLeast(FeatureLevel.V0_8)
                && shard.ownership().owns(id)
                && findUnfinished(id) != null) {
            leader.propose(new RestorationCommand.ReadAgain(id, capture.part()));
        }
    }

    /** A finished one is in no doubt, and only such a one can be evicted. */
    private @Nullable Saga findUnfinished(String id) {
        try {
            return shard.isOpen(id) ? shard.find(id) : null;
        } catch (Evicted _) {
            return null;
        }
    }

    /** How many are waiting to be read. It is at least 1 while there may be more. */
    int count() {
        return Math.max(reading.size(), hasAllRows && !awaitsBegin() ? 0 : 1);
    }

    /** Null until every open break has been read. */
    @Nullable
    List<Break> losses(int afterNumber, int limit) {
        return lostRows != null && lostRows.readOn() ? lostRows.losses(afterNumber, limit) : null;
    }

    /** The command that ends the doubt opens and settles many calls, so only those that it leaves open are taken over. */
    void changed(Saga saga) {
        String id = saga.key();
        if (reading.contains(id)) {
            leader.later(0, () -> releaseIfKnown(id));
        } else if (saga instanceof Checkout checkout && shard.restoration().doubts(checkout)) {
            leader.later(0, () -> isLookingUp(id));
        }
    }

    private void releaseIfKnown(String id) {
        if (shard.find(id) instanceof Checkout checkout && !doubts(checkout) && reading.remove(id)) {
            checkout.forEachOpenCall(takeOver);
        }
    }

    void tick() {
        Placement placement = reactor.view().placement();
        if (awaitsBegin()) {
            begin();
            return;
        }
        if (!resumed && RecoveryStage.of(placement).hasResumed()) {
            resumed = true;
            bookUnsentRefunds();
            List.copyOf(reading).forEach(this::releaseIfKnown);
        }
        if (lostRows == null) {
            lostRows = new LostRows(feed.breaks(), this::onLostRow);
        }
        hasAllRows = lostRows.readOn();
        readSome();
        endIfFinished(placement);
    }

    /** A checkout that was sent again just before the finish gets its late facts only once its record has been read. */
    private void endIfFinished(Placement placement) {
        if (!proposedEnd
                && shard.restoration().isUnderWay()
                && shard.level().atLeast(FeatureLevel.V0_7)
                && RecoveryStage.of(placement) == RecoveryStage.LIVE
                && hasAllRows
                && reading.isEmpty()
                && !shard.ownership().isFilling()) {
            proposedEnd = true;
            leader.propose(new RestorationCommand.End());
        }
    }

    /**
     * Books the lost refunds that no client sent again before the resume. It waits for any checkout that has been
     * evicted meanwhile.
     */
    private void bookUnsentRefunds() {
        try {
            for (; !leftToClients.isEmpty(); leftToClients.remove()) {
                RestorationCommand.BookRefund refund = leftToClients.element();
                leader.propose(history.withCheckout(refund.asked().checkout(), refund));
            }
        } catch (Evicted _) {
            leader.later(POLL_MS, this::bookUnsentRefunds);
        }
    }

    /** Whether the refund would be refused for good, although the feed may yet show that it failed only late. */
    boolean awaitsRowOf(RestorationCommand.BookRefund refund) {
        return !isRecordWhole() && shard.restoration().lacksRoomFor(refund);
    }

    /** The same, although a chargeback that isn't booked yet may have left the card nothing. */
    boolean awaitsChargeback(String checkout, CheckoutCommand refund) {
        boolean mayLackOne = !isRecordWhole()
                || requireNonNull(lostRows).of(checkout).stream()
                        .anyMatch(row -> row.difference().either().type() == Movement.Type.CHARGEBACK);
        return mayLackOne && shard.restoration().mayFollowChargeback(checkout, refund);
    }

    /**
     * Whether the gateway's search and its feed now show all that the lost cluster did. After the resume the feed needs
     * no check, since the resume waited for it.
     */
    private boolean isRecordWhole() {
        long feedLagMs = reactor.loop().nowMs() - feed.judgedUpToMs();
        return hasAllRows
                && sincePromotion.isOutwaited()
                && (resumed || RecoveryStatus.hasJudgedAll(feedLagMs, sincePromotion.ms()));
    }

    private void readSome() {
        while (reads < MAX_READS && !unread.isEmpty() && isRecordWhole() && pace.takeStep()) {
            String id = unread.remove();
            if (findUnfinished(id) instanceof Checkout checkout && doubts(checkout)) {
                reads++;
                readRecord(checkout);
            }
        }
    }

    private void readRecord(Checkout checkout) {
        new RecordSearch(
                        checkout,
                        GatewayRoster.of(reactor.view().newest()),
                        GatewayAccounts.of(reactor.view().newest()),
                        searches,
                        this::unknownRows)
                .start(ownRows(checkout).stream().map(Row::ref).toList(), record -> commitIfLast(checkout, record));
    }

    private void commitIfLast(Checkout checkout, RecordSearch record) {
        new LostAttempts(searches, leader, checkout, record)
                .search(
                        () -> {
                            reads--;
                            commit(checkout, record);
                            readSome();
                        },
                        () -> {
                            reads--;
                            leader.later(NEXT_ATTEMPT_MS, () -> unread.add(checkout.key()));
                        });
    }

    /**
     * Commits what the record shows. If the feed has a row that the search didn't show, the search is behind and may
     * hide more, so the record is read again later.
     */
    private void commit(Checkout checkout, RecordSearch record) {
        String id = checkout.key();
        if (lostRows == null
                || !lostRows.readOn()
                || !ownRows(checkout).stream().allMatch(row -> record.shows(row.ref, row.movement.id()))) {
            leader.later(AGAIN_MS, () -> unread.add(id));
            return;
        }
        if (rowsOf(id).stream().filter(row -> termsOf(row) == null).count() > 0) {
            leader.later(POLL_MS, () -> commit(checkout, record));
            return;
        }
        List<ReconcileCommand.TakeBack> facts = new ArrayList<>();
        List<RestorationCommand.BookRefund> refunds = new ArrayList<>();
        for (Row row : rowsOf(id)) {
            if (row.movement.type().isLateFact()) {
                facts.add(new ReconcileCommand.TakeBack(row.movement, row.ref));
            } else if (row.ref.kind() == Kind.REFUND) {
                (resumed ? refunds : leftToClients)
                        .add(RestorationCommand.BookRefund.ofRow(
                                        row.ref, row.movement.amount(), row.movement.parent(), row.movement.id())
                                .withTerms(requireNonNull(termsOf(row)), shard.level()));
            }
        }
        record.relocation().ifPresent(leader::propose);
        leader.propose(
                PartTag.RECONCILIATION.address(new ReconcileCommand.Reinstate(id, record.traces(), refunds, facts)));
        if (record.mayHaveSpareHold()) {
            leader.propose(new CheckoutCommand.WatchHold(id));
        }
    }

    /** Those of a lost refund, or null while they are being looked up. Any other break has none. */
    @Nullable
    String termsOf(Break found) {
        OperationRef ref = references.parse(found.difference().reference());
        return ref == null || !found.difference().isLostRow()
                ? ""
                : termsOf(new Row(found.difference().either(), ref));
    }

    private @Nullable String termsOf(Row row) {
        boolean isLostRefund = row.ref.kind() == Kind.REFUND
                && row.movement.type() == Movement.Type.REFUND
                && isSaved(row.ref.owner())
                && !isSaved(HeldCalls.keyOf(row.ref));
        return isLostRefund ? terms.of(row.ref, row.movement.id()) : "";
    }

    /**
     * An evicted record is taken to be this key's without being fetched, since a page of breaks may concern more of
     * those than can be fetched at once.
     */
    private boolean isSaved(String key) {
        try {
            return shard.isOpen(key) || history.find(key) != null;
        } catch (Evicted _) {
            return true;
        }
    }

    /** Those of its captures and reversals. */
    private List<Row> ownRows(Checkout checkout) {
        return rowsOf(checkout.key()).stream()
                .filter(row -> !row.movement.type().isLateFact()
                        && (row.ref.kind() == Kind.CAPTURE || row.ref.kind() == Kind.REVERSAL)
                        && (row.ref.part().isEmpty() || checkout.order().legOf(row.ref.part()) >= 0))
                .toList();
    }

    private List<String> unknownRows(OperationRef ref) {
        return allRowsOf(ref.owner()).stream()
                .filter(row -> row.movement.type().isUnknown() && row.ref.equals(ref))
                .map(row -> row.movement.id())
                .toList();
    }

    private List<Row> rowsOf(String id) {
        return allRowsOf(id).stream()
                .filter(row -> !row.movement.type().isUnknown())
                .toList();
    }

    private List<Row> allRowsOf(String id) {
        List<Row> rows = new ArrayList<>();
        for (Break found : lostRows == null ? List.<Break>of() : lostRows.of(id)) {
            OperationRef ref = references.parse(found.difference().reference());
            if (ref != null) {
                rows.add(new Row(found.difference().either(), ref));
            }
        }
        return rows;
    }
}
