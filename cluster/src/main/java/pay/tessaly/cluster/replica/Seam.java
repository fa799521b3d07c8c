package pay.tessaly.cluster.replica;

import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cluster.store.Records;
import pay.tessaly.cluster.store.ShardStore;

/**
 * Where an {@link Import} would join a peer's history to this replica's. One that is behind may share no stretch with its peers'
 * {@linkplain Tally tallies}, so nothing else shows that it has written other records. The two are compared beside the import's first
 * fetches, and only intact records that differ count.
 */
final class Seam {
    private ForkSearch.@Nullable Result result;
    private Runnable whenCompared = () -> {};

    void compare(ShardStore store, RemoteReplica source) {
        long end = store.startCopy();
        if (end == Records.START) {
            onCompared(new ForkSearch.Result(ForkSearch.End.OWN_ENDS, end));
        } else {
            new ForkSearch(store, source, end, this::onCompared).startAtLastRecord();
        }
    }

    private void onCompared(ForkSearch.Result found) {
        result = found;
        whenCompared.run();
    }

    /**
     * @param mayWait whether to wait for a comparison that hasn't ended
     * @param then given where the histories part, if they are known to
     */
    void tellFork(boolean mayWait, Consumer<OptionalLong> then) {
        if (result == null && mayWait) {
            whenCompared = () -> tellFork(false, then);
        } else if (result != null && result.end() == ForkSearch.End.OTHER_RECORDS) {
            then.accept(OptionalLong.of(result.position()));
        } else {
            then.accept(OptionalLong.empty());
        }
    }
}
