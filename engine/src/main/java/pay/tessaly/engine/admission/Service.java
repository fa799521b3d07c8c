package pay.tessaly.engine.admission;

/**
 * What can be down while all else works: one of several gateways, for one kind of call.
 *
 * @param place which gateway
 * @param priority of its calls
 */
public record Service(int place, Priority priority) {
    /** For work that is spread over the gateways. */
    static final int ANY_PLACE = -1;

    /** Unlike an enum's own hash, this is the same in every run, and so is the order of a map. */
    @Override
    public int hashCode() {
        return place * Priority.ALL.size() + priority.ordinal();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Service that && place == that.place && priority == that.priority;
    }
}
