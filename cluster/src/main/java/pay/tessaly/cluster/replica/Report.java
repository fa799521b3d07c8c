package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNullElse;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.QuorumMark;

/**
 * What a replica tells a peer that is starting: see {@link RestartRule}.
 *
 * @param damaged whether the replica knows that it lacks data: it has never yet reached a floor in this assignment, on this disk
 */
record Report(long nonce, int term, LogPosition last, boolean damaged, Standing standing, QuorumMark mark)
        implements Encodable {
    /**
     * Below V0_6, only the first of these is told, and only in a cluster with an archive.
     *
     * @param vouches whether it has reached its floor since it started
     * @param isUnsaved whether the asker's {@link Claim} has yet to reach its disk
     * @param folder what speaks against its folder, until it reaches its floor. Only a folder of V0_7 can be known for a copy
     * @param committed the last entry that it knows to have committed
     * @param isAssured see {@link ContinuityWatch}
     * @param foreignClaim the latest claim to the asker's replica id that another folder made, or 0. Since V0_7
     * @param lacksFolder whether it has yet to take the asker's folder for the replica id's holder. Since V0_7
     */
    record Standing(
            boolean vouches,
            boolean isUnsaved,
            FolderState folder,
            LogPosition committed,
            boolean isAssured,
            long foreignClaim,
            boolean lacksFolder)
            implements Encodable {
        private static final int VOUCHES = 1;
        private static final int UNSAVED = 2;
        private static final int OLD = 3;
        private static final int COMMITTED = 4;
        private static final int ASSURED = 5;
        private static final int COPY = 6;
        private static final int FOREIGN_CLAIM = 7;
        private static final int LACKS_FOLDER = 8;

        static Standing vouching(boolean vouches) {
            return new Standing(vouches, false, FolderState.UNDOUBTED, LogPosition.EMPTY, false, 0, false);
        }

        boolean isOld() {
            return folder != FolderState.UNDOUBTED;
        }

        @Override
        public void write(Encoder out) {
            TaggedFields.writeIfAny(out)
                    .flag(VOUCHES, vouches)
                    .flag(UNSAVED, isUnsaved)
                    .flag(OLD, isOld())
                    .nested(COMMITTED, committed.equals(LogPosition.EMPTY) ? null : committed)
                    .flag(ASSURED, isAssured)
                    .flag(COPY, folder == FolderState.COPY)
                    .number(FOREIGN_CLAIM, foreignClaim)
                    .flag(LACKS_FOLDER, lacksFolder)
                    .end();
        }

        static Standing read(Decoder in) {
            var fields = TaggedFields.readIfAny(in, LACKS_FOLDER);
            FolderState unlessCopied = fields.flag(OLD) ? FolderState.OLD : FolderState.UNDOUBTED;
            return new Standing(
                    fields.flag(VOUCHES),
                    fields.flag(UNSAVED),
                    fields.flag(COPY) ? FolderState.COPY : unlessCopied,
                    requireNonNullElse(fields.nested(COMMITTED, LogPosition::read), LogPosition.EMPTY),
                    fields.flag(ASSURED),
                    fields.number(FOREIGN_CLAIM),
                    fields.flag(LACKS_FOLDER));
        }
    }

    boolean vouches() {
        return standing.vouches;
    }

    @Override
    public void write(Encoder out) {
        last.write(out.number(nonce).number(term));
        standing.write(out.flag(damaged));
        mark.write(out);
    }

    static Report read(Decoder in) {
        return new Report(
                in.number(), in.count(), LogPosition.read(in), in.flag(), Standing.read(in), QuorumMark.read(in));
    }
}
