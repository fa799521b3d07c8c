package pay.tessaly.engine.admission;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;

/** What one reactor's gateway calls have done since it last told {@link GatewayCapacity}. Counting is a plain increment. */
public final class CallCounts {
    /** What an open call asks of the gateway. */
    public enum State {
        /** It is queued or under way. */
        ACTIVE,
        /** Its last request got no answer, or its service refuses every call. */
        OVERDUE,
        /** It waits for something other than capacity, such as a bank's decision. */
        WAITING
    }

    private static final int STATES = State.values().length;

    /** The change in the number of open calls, by priority and state. */
    private final int[] open = new int[Priority.OPERATIONS.size() * STATES];

    final int[] opened = new int[Priority.OPERATIONS.size()];

    final int[] settledOf = new int[Priority.OPERATIONS.size()];

    /** The priorities of services that have refused a call for a reason of their own. */
    final Set<Priority> refusingAlone = EnumSet.noneOf(Priority.class);

    /** The services that refuse many calls and have taken one, and whether they had refused that too. */
    final Map<Priority, Boolean> taking = new EnumMap<>(Priority.class);

    /** For the services of voids, refunds and payouts. */
    final Map<Priority, ServicePace.Change> transfers = new EnumMap<>(Priority.class);

    int checkoutsTaken;
    int checkoutsRefused;
    int sent;
    int unsent;
    int refused;
    int answered;
    long answerMs;
    int settled;

    public void opened(Priority service) {
        opened[service.ordinal()]++;
        add(service, State.ACTIVE, 1);
    }

    public void moved(Priority service, State from, State to) {
        add(service, from, -1);
        add(service, to, 1);
    }

    private void add(Priority service, State state, int calls) {
        open[cell(service, state)] += calls;
        if (state == State.ACTIVE && service.isTransfer()) {
            changeOf(service).active += calls;
        }
    }

    private ServicePace.Change changeOf(Priority transfer) {
        return transfers.computeIfAbsent(transfer, _ -> new ServicePace.Change());
    }

    public void closed(Priority service, State from, boolean withOutcome) {
        add(service, from, -1);
        if (withOutcome) {
            settled++;
            settledOf[service.ordinal()]++;
            if (service.isTransfer()) {
                changeOf(service).settled++;
            }
        }
    }

    public void sent() {
        sent++;
    }

    /** A call had its turn and made no request. */
    public void unsent() {
        unsent++;
    }

    public void refused(int calls) {
        refused += calls;
    }

    /** To the rate limit it is an answer like any other. */
    public void refusedAlone(Priority priority, long tookMs) {
        refusingAlone.add(priority);
        answered(tookMs);
    }

    /** The first request of a void, refund or payout was refused. This is besides the other counts. */
    public void refusedFirst(Priority service) {
        changeOf(service).telling++;
    }

    /** A service that refuses many calls has taken one, at this request. */
    public void tookAmongRefusals(Priority service, int requests) {
        changeOf(service).telling += Math.max(0, requests - 2);
        taking.merge(service, requests > 1, Boolean::logicalOr);
    }

    /** An authorization or a capture was taken or refused. This is besides the other counts. */
    public void checkoutCall(boolean taken) {
        checkoutsTaken += taken ? 1 : 0;
        checkoutsRefused += taken ? 0 : 1;
    }

    public void answered(long tookMs) {
        answered++;
        answerMs += tookMs;
    }

    /** See {@link ServicePace.Change#telling}. */
    int telling(Priority priority) {
        return transfers.entrySet().stream()
                .filter(each -> each.getKey() == priority)
                .mapToInt(each -> each.getValue().telling)
                .sum();
    }

    int open(Priority priority, State state) {
        return open[cell(priority, state)];
    }

    int open() {
        return Arrays.stream(open).sum();
    }

    void addOpen(CallCounts change) {
        Arrays.setAll(open, cell -> open[cell] + change.open[cell]);
    }

    private static int cell(Priority priority, State state) {
        return priority.ordinal() * STATES + state.ordinal();
    }
}
