package pay.tessaly.engine.admission;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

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
        settled += withOutcome ? 1 : 0;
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
