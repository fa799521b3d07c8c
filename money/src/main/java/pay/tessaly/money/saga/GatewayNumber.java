package pay.tessaly.money.saga;

import pay.tessaly.base.HashRange;

/**
 * Which gateway a saga uses, counted from 1 in the order in which the cluster got them. It is saved in the commit that opens
 * the saga's first call, and from there goes with each call and entry.
 */
public record GatewayNumber(int number) {
    /**
     * The one that the owner's id hashes to, among those that the cluster was founded with. All records of releases before 0.5
     * have this. So has everything in a cluster with one gateway, since it takes no bytes.
     */
    public static final GatewayNumber BY_HASH = new GatewayNumber(0);

    public static GatewayNumber of(int number) {
        return number == 0 ? BY_HASH : new GatewayNumber(number);
    }

    /** @param place counts from 0 */
    public static GatewayNumber at(int place, int gateways) {
        return gateways == 1 ? BY_HASH : new GatewayNumber(place + 1);
    }

    /** What to record for a saga that has no reason to prefer one. */
    public static GatewayNumber usualFor(String owner, int gateways) {
        return at(BY_HASH.place(owner, gateways), gateways);
    }

    public boolean isRecorded() {
        return number != 0;
    }

    /** See {@link Saga#place}. One that isn't recorded counts for the first. Unless a release before 0.5 made it, that is where it is. */
    public int placeInMemory() {
        return Math.max(number - 1, 0);
    }

    /**
     * Its place in the list, from 0.
     *
     * @param owner see {@link OperationRef#owner}
     */
    public int place(String owner, int gateways) {
        if (isRecorded()) {
            return number - 1;
        }
        return gateways == 1 ? 0 : HashRange.of("gateway:" + owner, gateways);
    }
}
