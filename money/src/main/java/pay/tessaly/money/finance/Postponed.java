package pay.tessaly.money.finance;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * The sellers whom a sweep has passed because the provider had too little available. Each waits for no more than was due then, so
 * later sales can't keep it waiting. Since V0_8.
 */
public final class Postponed implements Encodable {
    /** With so many, the sweep stops at the next seller who doesn't fit. */
    private static final int MAX_SELLERS = 10_000;

    /**
     * What one shard's sweeps wait for.
     *
     * @param ofOtherRuns what older ones in the same currency wait for, and what any other has pending
     * @param least the smallest of this run's amounts, or {@link Long#MAX_VALUE}
     * @param hasOtherRun whether another in that currency has accounts left
     * @param isOtherBegun whether such a one has examined any
     */
    public record Waits(long ofOtherRuns, long sum, long least, boolean hasOtherRun, boolean isOtherBegun)
            implements Encodable {
        public static final Waits NONE = new Waits(0, 0, Long.MAX_VALUE, false, false);

        @Override
        public void write(Encoder out) {
            out.number(ofOtherRuns).number(sum).number(least).flag(hasOtherRun).flag(isOtherBegun);
        }

        public static Waits read(Decoder in) {
            return new Waits(in.number(), in.number(), in.number(), in.flag(), in.flag());
        }
    }

    private final Map<String, Long> amounts = new LinkedHashMap<>();

    public int size() {
        return amounts.size();
    }

    boolean isFull() {
        return amounts.size() >= MAX_SELLERS;
    }

    void put(String seller, long amount) {
        amounts.put(seller, amount);
    }

    void remove(String seller) {
        amounts.remove(seller);
    }

    long of(String seller) {
        return amounts.getOrDefault(seller, 0L);
    }

    /** Oldest first. */
    List<String> sellers() {
        return List.copyOf(amounts.keySet());
    }

    long sum() {
        return amounts.values().stream().mapToLong(Long::longValue).sum();
    }

    long least() {
        return amounts.values().stream().mapToLong(Long::longValue).min().orElse(Long.MAX_VALUE);
    }

    @Override
    public void write(Encoder out) {
        out.list(amounts.entrySet(), (each, to) -> to.text(each.getKey()).number(each.getValue()));
    }

    void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            amounts.put(in.text(), in.number());
        }
    }
}
