package pay.tessaly.money.checkout;

/**
 * What an open checkout takes of a replica's heap. It is largest while it waits for the ledger: it is then a set of objects, and has an
 * entry in the outbox for each leg. The order fixes all of that, so room for it is set aside when the order is accepted.
 */
public final class CheckoutSize {
    /** Of its objects, its place in the shard's map, and what an image copies of it. */
    private static final int OBJECT_BYTES = 600;

    /** A leg's steps, its place in the order's index, and its entry without the texts. */
    private static final int LEG_BYTES = 100;

    /** Of an operation at the gateway, whose id is in the leg's step, its entry and an image. Few gateways have longer ones. */
    private static final int OPERATION_ID_BYTES = 3 * 40;

    private CheckoutSize() {}

    /** The entries repeat the order's sellers and funding, and each has the checkout's id. */
    public static int mostBytes(String id, Order order) {
        return OBJECT_BYTES + 2 * order.formBytes() + order.legCount() * (LEG_BYTES + OPERATION_ID_BYTES + id.length());
    }
}
