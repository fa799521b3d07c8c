package pay.tessaly.load.history;

import java.util.Locale;

/** The statuses of checkouts, payouts and refunds, and the paths through them. */
public enum Status {
    UNSEEN,
    PENDING,
    AUTHORIZED,
    COMPLETED,
    COMPENSATING,
    COMPENSATED,
    PAID,
    SUCCEEDED,
    FAILED;

    public boolean isFinal() {
        return switch (this) {
            case UNSEEN, PENDING, AUTHORIZED, COMPENSATING -> false;
            case COMPLETED, COMPENSATED, PAID, SUCCEEDED, FAILED -> true;
        };
    }

    /** Whether {@code later} may be seen once this has been. */
    public boolean leadsTo(Status later) {
        return this == later
                || switch (this) {
                    case UNSEEN -> true;
                    case PENDING -> later != UNSEEN;
                    case AUTHORIZED -> later == COMPLETED || later == COMPENSATING || later == COMPENSATED;
                    case COMPENSATING -> later == COMPENSATED;
                    case COMPLETED, COMPENSATED, PAID, SUCCEEDED, FAILED -> false;
                };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
