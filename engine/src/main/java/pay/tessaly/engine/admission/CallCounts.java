package pay.tessaly.engine.admission;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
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

    /** The change in the number of those that are {@link State#OVERDUE}. */
    final Map<Service, Integer> overdue = new HashMap<>();

    final int[] settledOf = new int[Priority.OPERATIONS.size()];

    /** The priorities of services that have refused a call for a reason of their own. */
    final Set<Priority> refusingAlone = EnumSet.noneOf(Priority.class);

    /** The services that refuse many calls and have taken one, and whether they had refused that too. */
    final Map<Service, Boolean> taking = new HashMap<>();

    /** By priority, the refusals of first requests, and a call's later ones once it is taken. So one that is always refused counts once. */
    final int[] telling = new int[Priority.OPERATIONS.size()];

    int checkoutsTaken;
    int checkoutsRefused;
    int sent;
    int unsent;
    int refused;
    int answered;
    long answerMs;
    int settled;

    public void opened(Priority priority) {
        opened[priority.ordinal()]++;
        open[cell(priority, State.ACTIVE)]++;
    }

    public void moved(Service service, State from, State to) {
        add(service, from, -1);
        add(service, to, 1);
    }

    private void add(Service service, State state, int calls) {
        open[cell(service.priority(), state)] += calls;
        if (state == State.OVERDUE) {
            overdue.merge(service, calls, Integer::sum);
        }
    }

    public void closed(Service service, State from, boolean withOutcome) {
        add(service, from, -1);
        if (withOutcome) {
            settled++;
            settledOf[service.priority().ordinal()]++;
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
    public void refusedFirst(Priority priority) {
        telling[priority.ordinal()]++;
    }

    /** A service that refuses many calls has taken one, at this request. */
    public void tookAmongRefusals(Service service, int requests) {
        telling[service.priority().ordinal()] += Math.max(0, requests - 2);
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

    int open(Priority priority, State state) {
        return open[cell(priority, state)];
    }

    int open() {
        return Arrays.stream(open).sum();
    }

    void addOpen(CallCounts change) {
        Arrays.setAll(open, cell -> open[cell] + change.open[cell]);
        change.overdue.forEach((service, calls) -> overdue.merge(service, calls, Integer::sum));
    }

    private static int cell(Priority priority, State state) {
        return priority.ordinal() * STATES + state.ordinal();
    }
}
