package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * One leg's disputes that are neither allocated nor wholly won, since V0_6. Nothing tells two of one amount apart, so they are known by that.
 * What is disputed beyond these and the allocated ones was charged back before.
 */
record OpenDisputes(List<Dispute> all) implements Encodable {
    static final OpenDisputes NONE = new OpenDisputes(List.of());

    /** Further ones count like those from before V0_6. */
    private static final int MAX_LISTED = 100;

    record Dispute(long chargeback, long unwon) {}

    private long unwon() {
        return all.stream().mapToLong(Dispute::unwon).sum();
    }

    /** @param unallocated with this chargeback. It is less than that if its win came first */
    OpenDisputes plus(long chargeback, long unallocated) {
        long unwon = Math.min(chargeback, unallocated - unwon());
        return unwon > 0 && all.size() < MAX_LISTED
                ? new OpenDisputes(Stream.concat(all.stream(), Stream.of(new Dispute(chargeback, unwon)))
                        .toList())
                : this;
    }

    boolean hasOneOf(long unwon) {
        return all.stream().anyMatch(each -> each.unwon == unwon);
    }

    /** The win is of one with just that much open, or else of the unlisted ones, or else first of one that has enough. */
    OpenDisputes afterWin(long unallocatedBefore, long unallocated) {
        long amount = unallocatedBefore - unallocated;
        long left = hasOneOf(amount) ? amount : unwon() - unallocated;
        List<Dispute> rest = new ArrayList<>();
        for (Dispute each : all.stream()
                .sorted(Comparator.<Dispute, Boolean>comparing(one -> one.unwon != amount)
                        .thenComparing(one -> one.unwon < amount))
                .toList()) {
            if (each.unwon > left) {
                rest.add(new Dispute(each.chargeback, each.unwon - Math.max(0, left)));
            }
            left -= each.unwon;
        }
        return new OpenDisputes(rest);
    }

    /** How much a dispute of this amount can still have open. */
    long unwonOf(long chargeback, long unallocated) {
        return find(chargeback).map(Dispute::unwon).orElse(Math.clamp(unallocated - unwon(), 0, chargeback));
    }

    OpenDisputes without(long chargeback) {
        List<Dispute> rest = new ArrayList<>(all);
        find(chargeback).ifPresent(rest::remove);
        return new OpenDisputes(rest);
    }

    private Optional<Dispute> find(long chargeback) {
        return all.stream().filter(each -> each.chargeback == chargeback).max(Comparator.comparingLong(Dispute::unwon));
    }

    @Override
    public void write(Encoder out) {
        out.list(all, (each, to) -> to.number(each.chargeback).number(each.unwon));
    }

    static OpenDisputes read(Decoder in) {
        return new OpenDisputes(in.list(from -> new Dispute(from.number(), from.number())));
    }
}
