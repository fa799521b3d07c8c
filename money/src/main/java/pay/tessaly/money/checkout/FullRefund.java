package pay.tessaly.money.checkout;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.journal.Party;

/**
 * A refund of all that remained of an order, or of one seller's leg. It only names its parts, which are ordinary refunds
 * and end each on its own. It is saved with them in one command, and never changes.
 *
 * @param seller empty for the whole order
 * @param parts the ids of its refunds. There are none if nothing remained
 */
public record FullRefund(String seller, long createdAtMs, RefundNote note, List<String> parts) implements Encodable {
    /** Leaves room in an id for a part's suffix. */
    public static final int MAX_ID_CHARS = 57;

    /** With its parts as they are now. */
    public record Shown(FullRefund refund, List<Refund> parts) implements Encodable {
        @Override
        public void write(Encoder out) {
            refund.write(out);
            out.list(parts, (part, to) -> part.write(to.text(part.key())));
        }

        public static Shown read(Decoder in) {
            return new Shown(FullRefund.read(in), in.list(part -> Refund.read(part.text(), part)));
        }
    }

    /** No id contains a star, so it is no key of a {@link Refundable} leg. */
    public static String key(String checkout, String id) {
        return checkout + "#*" + id;
    }

    /** The ids that its parts would have, by seller. They are numbered in that order, since an order that is sent again may list its legs otherwise. */
    public static SortedMap<String, String> partIds(CheckoutCommand.RefundAll asked, Order order) {
        List<String> sellers =
                order.legs().stream().map(Order.Leg::seller).sorted().toList();
        SortedMap<String, String> ids = new TreeMap<>();
        for (String seller : sellers) {
            if (asked.seller().isEmpty() || Party.isCalled(seller, asked.seller())) {
                ids.put(seller, asked.id() + ".all-" + (sellers.indexOf(seller) + 1));
            }
        }
        return ids;
    }

    /** The seller's in a set of legs, which are numbered likewise. */
    static long bitOf(String seller, Order order) {
        return 1L
                << order.legs().stream()
                        .filter(leg -> leg.seller().compareTo(seller) < 0)
                        .count();
    }

    public static boolean isKey(String key) {
        return key.indexOf('*') >= 0;
    }

    @Override
    public void write(Encoder out) {
        note.write(out.text(seller).number(createdAtMs));
        out.list(parts, (part, to) -> to.text(part));
    }

    static FullRefund read(Decoder in) {
        return new FullRefund(in.text(), in.number(), RefundNote.read(in), in.list(Decoder::text));
    }
}
