package pay.tessaly.cluster.store;

/** What speaks against a data folder, for a shard that has yet to catch up on it. */
public enum FolderState {
    /** Nothing does. It may still be a snapshot of a volume that no peer knows to be old. */
    UNDOUBTED,
    /** A peer remembers that its log went further, or that another folder has held its place. */
    OLD,
    /** Its files were copied, so it may be of any age. */
    COPY
}
