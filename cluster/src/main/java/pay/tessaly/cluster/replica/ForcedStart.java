package pay.tessaly.cluster.replica;

import org.jspecify.annotations.Nullable;

/**
 * An operator's word that the shards which wait for a node may go on without it. It holds for the replicas that are
 * stuck when it is given, and for no later outage. Any thread may use it.
 */
public final class ForcedStart {
    /** Each time that the word is given is another instance. */
    static final class Order {
        final String withoutNode;

        private Order(String withoutNode) {
            this.withoutNode = withoutNode;
        }
    }

    private volatile @Nullable Order latest;
    private volatile boolean givesUpArchive;

    /** For the whole of this run: replicas may start though the archive's store doesn't answer. */
    public void giveUpArchive() {
        givesUpArchive = true;
    }

    boolean givesUpArchive() {
        return givesUpArchive;
    }

    public void order(String withoutNode) {
        latest = new Order(withoutNode);
    }

    @Nullable
    Order latest() {
        return latest;
    }
}
