package pay.tessaly.load.history;

/** Sums of postings. */
public record Totals(long debits, long credits) {
    public static final Totals ZERO = new Totals(0, 0);

    public long balance() {
        return credits - debits;
    }

    public Totals plus(Totals other) {
        return new Totals(Math.addExact(debits, other.debits), Math.addExact(credits, other.credits));
    }

    public Totals max(Totals other) {
        return new Totals(Math.max(debits, other.debits), Math.max(credits, other.credits));
    }

    /** Whether both sums are at least the other's. */
    public boolean covers(Totals other) {
        return debits >= other.debits && credits >= other.credits;
    }

    @Override
    public String toString() {
        return "debits " + debits + ", credits " + credits;
    }
}
