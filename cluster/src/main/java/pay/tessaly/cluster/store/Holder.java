package pay.tessaly.cluster.store;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * The data folder that last took part under a replica id in its present epoch, as one replica knows it. Since V0_7.
 *
 * @param folder a random id that the folder chose for this replica id, or 0 if none is known
 * @param claim that folder's latest claim. For the replica itself, it is the latest under which it caught up
 * @param foreignClaim the latest claim that any other folder made, or 0
 */
public record Holder(long folder, long claim, long foreignClaim) implements Encodable {
    public static final Holder UNKNOWN = new Holder(0, 0, 0);

    public Holder claimedBy(long claimant, long newClaim) {
        return new Holder(claimant, newClaim, claimForeignTo(claimant));
    }

    public long claimForeignTo(long claimant) {
        return claimant == folder ? foreignClaim : claim;
    }

    @Override
    public void write(Encoder out) {
        out.number(folder).number(claim).number(foreignClaim);
    }

    static Holder read(Decoder in) {
        return new Holder(in.number(), in.number(), in.number());
    }
}
