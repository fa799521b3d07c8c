package pay.tessaly.simulation.payments;

import pay.tessaly.simulation.world.World;

/** Orders that are sent again after a restore, and that the gateway doesn't show. */
public final class UntracedOrders {
    private UntracedOrders() {}

    /** Keys of under an hour may be gone by the time that such an order is made again. */
    public static String codeIn(World world) {
        return world.gateway().playsProvider() || world.shape().keyTtlMs() < 3_600_000 ? "not_shown" : "never_made";
    }
}
