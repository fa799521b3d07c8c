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

    public void order(String withoutNode) {
        latest = new Order(withoutNode);
    }

    @Nullable
    Order latest() {
        return latest;
    }
}
