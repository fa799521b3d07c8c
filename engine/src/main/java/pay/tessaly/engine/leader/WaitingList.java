package pay.tessaly.engine.leader;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.engine.query.Inspection;
import pay.tessaly.engine.query.InspectionQuery;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.checkout.ParkedTimes;
import pay.tessaly.money.saga.ParkedSagas;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;

/**
 * One page of a shard's waiting checkouts. The pages together have every checkout that waited all the while.
 *
 * <p>A challenge is woken and parked anew each time that it is polled, so its place in the index says nothing. The list therefore
 * starts with the <b>restless</b>: the challenges, and whatever else is awake. Each page looks at all of those, and takes the next by
 * a rank of their ids. The others may be millions, but keep their entries in the index, and follow in its order.
 */
final class WaitingList implements SagaSurveys.Survey {
    private final InspectionQuery.Waiting asked;
    private final Orchestrator orchestrator;
    private final ShardHistory history;
    private final long wallMs;
    private final Function<Checkout, Inspection> inspect;

    /** The highest ranks below the cursor. Ids of one rank share a page. */
    private final TreeMap<Long, Set<String>> restless = new TreeMap<>();

    private PrimitiveIterator.OfLong challenges = LongStream.empty().iterator();

    WaitingList(
            InspectionQuery.Waiting asked,
            Orchestrator orchestrator,
            ShardHistory history,
            long wallMs,
            Function<Checkout, Inspection> inspect) {
        this.asked = asked;
        this.orchestrator = orchestrator;
        this.history = history;
        this.wallMs = wallMs;
        this.inspect = inspect;
    }

    /** Whether the page needs a survey. Otherwise {@link #result} can be asked at once. */
    boolean isOfRestless() {
        return asked.before() <= 0;
    }

    @Override
    public void begin() {
        challenges = orchestrator.parkedHolds().urgentDueBy(ParkedTimes.lastLookMs(wallMs));
    }

    @Override
    public void visit(Saga open) {
        if (open instanceof Checkout && open.isIdle()) {
            consider(open.key());
        }
    }

    @Override
    public boolean goOn() {
        if (!challenges.hasNext()) {
            return false;
        }
        ShardHistory.Item parked = history.readIfAtHand(challenges.nextLong());
        if (parked != null) {
            consider(parked.key());
        }
        return true;
    }

    private void consider(String id) {
        long rank = rankOf(id);
        boolean fits = rank < asked.before() && (restless.size() < asked.limit() || rank >= restless.firstKey());
        Checkout checkout = fits ? orchestrator.findIdle(id) : null;
        if (checkout != null && isRestless(checkout)) {
            restless.computeIfAbsent(rank, _ -> new TreeSet<>()).add(id);
            if (restless.size() > asked.limit()) {
                restless.pollFirstEntry();
            }
        }
    }

    private boolean isRestless(Checkout idle) {
        return idle.awaitsShopper() || orchestrator.isInMemory(idle.key());
    }

    /** It is negative, and so is never taken for a position. */
    private static long rankOf(String id) {
        return ~Integer.toUnsignedLong(id.hashCode());
    }

    @Override
    public Reply result() {
        if (!isOfRestless()) {
            return parked();
        }
        List<Checkout> found = new ArrayList<>();
        restless.descendingMap().values().stream().flatMap(Set::stream).forEach(id -> addIfIdle(id, found));
        return restless.size() < asked.limit()
                ? page(found, history.end(), history.end())
                : page(found, restless.firstKey(), 0);
    }

    private void addIfIdle(String id, List<Checkout> found) {
        Checkout checkout = orchestrator.findIdle(id);
        if (checkout != null) {
            found.add(checkout);
        }
    }

    private Reply parked() {
        Map<String, Checkout> found = new LinkedHashMap<>();
        long next = orchestrator.parkedHolds().visitBefore(asked.before(), asked.startEnd(), id -> {
            Checkout checkout = orchestrator.findIdle(id);
            if (checkout != null && !isRestless(checkout)) {
                found.put(id, checkout);
            }
            return found.size() < asked.limit();
        });
        return page(found.values(), next, next == ParkedSagas.NO_POSITION ? 0 : asked.startEnd());
    }

    private Reply page(Collection<Checkout> found, long before, long startEnd) {
        List<Inspection> shown = found.stream().map(inspect).toList();
        return Reply.of(out -> out.list(shown, Inspection::write).number(before).number(startEnd));
    }
}
