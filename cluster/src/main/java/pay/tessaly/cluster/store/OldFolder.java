package pay.tessaly.cluster.store;

/** What is known of whether this node's data folder has gone back. Any thread may use it. */
public interface OldFolder {
    FolderState stateOf(int shard);

    /** Whether it has or may have, and this shard has yet to catch up. */
    default boolean isOld(int shard) {
        return stateOf(shard) != FolderState.UNDOUBTED;
    }

    /** The shard has caught up, and its log is on disk. It stays old until that is saved too. */
    void onRefilled(int shard);
}
