package pay.tessaly.money.saga;

import pay.tessaly.base.Encodable;

/** An input to a {@link Book}. Its binary form is what the Raft log stores, and starts with a tag that never changes. */
public interface Command extends Encodable {
    /** Both kinds of book take an outcome under this tag. */
    int SETTLE = 0;

    static Command settle(Outcome outcome) {
        return out -> outcome.write(out.number(SETTLE));
    }
}
