package pay.tessaly.cluster.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.OutlineCopy;
import pay.tessaly.cluster.store.PeerCopies;
import pay.tessaly.cluster.store.QuorumMark;
import pay.tessaly.cluster.store.RunId;
import pay.tessaly.cluster.store.Salvage;
import pay.tessaly.cluster.store.SegmentId;
import pay.tessaly.cluster.store.SegmentPiece;
import pay.tessaly.cluster.store.Snapshot;

/** Reads from one replica's {@link Export}. Each call gives null if the replica stops answering. */
public record RemoteReplica(Router router, int shard, String address) {
    /** The replica at that place in the shard, by the reactor's placement. */
    static RemoteReplica of(Reactor reactor, int shard, int replicaId) {
        return new RemoteReplica(
                reactor.router(), shard, reactor.view().placement().address(shard, replicaId));
    }

    /** Whole records from this position on; none at the end. */
    public void history(long from, Consumer<byte @Nullable []> then) {
        fetch(out -> out.number(Export.HISTORY).number(from), then);
    }

    /** @param onStoreFault is given the refusal instead, if the records are evicted and can't be fetched just now */
    public void history(long from, Consumer<byte @Nullable []> then, Consumer<Answer> onStoreFault) {
        router.fetch(shard, address, out -> out.number(Export.HISTORY).number(from), answer -> {
            if (FetchWait.isRefusal(answer)) {
                onStoreFault.accept(answer);
            } else {
                then.accept(answer instanceof Answer.Ok ok ? ok.bytes() : null);
            }
        });
    }

    /** Like {@link #history}, for a reader that goes on from where each piece ends. The replica reads ahead for it. */
    public void historyInTurn(long from, Consumer<byte @Nullable []> then) {
        history(from, Export.PIECE_BYTES, then);
    }

    /** Like {@link #history}, in a piece of about this size. From level V0_3 on. */
    void history(long from, int maxBytes, Consumer<byte @Nullable []> then) {
        fetch(out -> out.number(Export.HISTORY_PIECE).number(from).number(maxBytes), then);
    }

    /** The records between two positions, if its own disk has them. From level V0_7 on. */
    void recordsAtHand(long from, long to, Consumer<byte @Nullable []> then) {
        fetch(out -> out.number(Export.RECORDS_AT_HAND).number(from).number(to - from), then);
    }

    /**
     * Some outlines from the one that has a position on.
     *
     * @param ownEnd where the asker's history ends. From level V0_7 on, it is sent none if it has all that they stand for
     */
    void outlines(long position, long ownEnd, FeatureLevel level, Consumer<@Nullable List<OutlineCopy>> then) {
        if (level.atLeast(FeatureLevel.V0_7)) {
            fetch(
                    out -> out.number(Export.OUTLINES).number(position).number(ownEnd),
                    bytes -> then.accept(bytes == null ? null : new Decoder(bytes).list(OutlineCopy::read)));
        } else {
            oneOutline(position, 0, then);
        }
    }

    /** @param to where the damaged one ends that it is to replace, or 0 for any that is evicted */
    void oneOutline(long position, long to, Consumer<@Nullable List<OutlineCopy>> then) {
        fetch(out -> out.number(Export.OUTLINE).number(position).number(to), file -> {
            if (file == null) {
                then.accept(null);
            } else {
                then.accept(file.length == 0 ? List.of() : List.of(new OutlineCopy(to == 0, file)));
            }
        });
    }

    /** Some of its sealed segments that start at or after a position, in their order. From level V0_7 on, as are the fetches of files below. */
    public void segments(long from, Consumer<@Nullable List<SegmentId>> then) {
        fetchIds(Export.SEGMENTS, from, then);
    }

    /** The id that the segment from a position will have once it is sealed, or none. */
    public void unsealedSegment(long from, Consumer<@Nullable List<SegmentId>> then) {
        fetchIds(Export.SEGMENT_ID, from, then);
    }

    private void fetchIds(int type, long from, Consumer<@Nullable List<SegmentId>> then) {
        fetch(
                out -> out.number(type).number(from),
                bytes -> then.accept(bytes == null ? null : new Decoder(bytes).list(SegmentId::read)));
    }

    public void segmentPiece(SegmentId id, int offset, Consumer<@Nullable SegmentPiece> then) {
        segmentPiece(id, offset, Export.PIECE_BYTES, then);
    }

    void segmentPiece(SegmentId id, int offset, int maxBytes, Consumer<@Nullable SegmentPiece> then) {
        fetch(
                out -> {
                    id.write(out.number(Export.SEGMENT_PIECE));
                    out.number(offset).number(maxBytes);
                },
                bytes -> then.accept(bytes == null ? null : SegmentPiece.read(new Decoder(bytes))));
    }

    /** The sealed segment that starts at a position, if it has one. From level V0_8 on. */
    void loneSegment(long from, Consumer<PeerCopies.@Nullable Segment> then) {
        fill(from, new SegmentPiece.Assembly(), then);
    }

    private void fill(long from, SegmentPiece.Assembly file, Consumer<PeerCopies.@Nullable Segment> then) {
        fetch(out -> out.number(Export.LONE_SEGMENT).number(from).number(file.size()), answer -> {
            if (answer == null || answer.length == 0) {
                then.accept(null);
                return;
            }
            Decoder in = new Decoder(answer);
            SegmentId id = SegmentId.read(in);
            if (!file.add(SegmentPiece.read(in))) {
                then.accept(null);
            } else if (file.isWhole()) {
                then.accept(new PeerCopies.Segment(id, file.bytes()));
            } else {
                fill(from, file, then);
            }
        });
    }

    /** The runs of its index, which it keeps for as long as their pieces are asked for. */
    void runs(Consumer<@Nullable List<RunId>> then) {
        fetch(
                out -> out.number(Export.RUNS),
                bytes -> then.accept(bytes == null ? null : new Decoder(bytes).list(RunId::read)));
    }

    void runPiece(RunId run, long offset, int maxBytes, Consumer<byte @Nullable []> then) {
        fetch(
                out -> {
                    run.write(out.number(Export.RUN_PIECE));
                    out.number(offset).number(maxBytes);
                },
                then);
    }

    /** From level V0_3 on. */
    public void appliedIndex(Consumer<@Nullable Long> then) {
        fetch(
                out -> out.number(Export.APPLIED_INDEX),
                bytes -> then.accept(bytes == null ? null : new Decoder(bytes).number()));
    }

    /** It costs the replica an image, as only a snapshot has both numbers in every release. */
    void extent(Consumer<@Nullable Extent> then) {
        header(found -> then.accept(found == null ? null : new Extent(found.applied.index(), found.historyEnd)));
    }

    private record Header(long historyEnd, int imageBytes, LogPosition applied, QuorumMark mark) {}

    /** That of its latest snapshot. */
    private void header(Consumer<@Nullable Header> then) {
        fetch(out -> out.number(Export.SNAPSHOT), answer -> {
            Decoder in = answer == null ? null : new Decoder(answer);
            then.accept(
                    in == null ? null : new Header(in.number(), in.count(), LogPosition.read(in), QuorumMark.read(in)));
        });
    }

    /** Whether it answers at all. One that isn't loaded does, and then still gives its history. */
    void isThere(Consumer<Boolean> then) {
        fetch(out -> LogPosition.EMPTY.write(out.number(Export.SALVAGE)), answer -> then.accept(answer != null));
    }

    /** Whether the replica, which has this id, counts in quorums and knows of no loss in its log. False if it doesn't answer. */
    void isSound(int replicaId, Consumer<Boolean> then) {
        fetch(out -> out.number(Export.FENCE).number(replicaId).number(0), answer -> then.accept(answer != null));
    }

    /** Like {@link #history}, for a position that a client gave. */
    public void historyIfValid(long from, Consumer<byte @Nullable []> then) {
        fetch(out -> out.number(Export.HISTORY_IF_VALID).number(from), then);
    }

    /** Tells the replica that this entry is committed. */
    void committed(LogPosition position) {
        fetch(out -> position.write(out.number(Export.COMMITTED)), _ -> {});
    }

    /** The entry at this position and some before it, or none. */
    void salvage(LogPosition last, Consumer<List<Salvage.Entry>> then) {
        fetch(out -> last.write(out.number(Export.SALVAGE)), bytes -> {
            List<Salvage.Entry> entries = new ArrayList<>();
            for (Decoder in = new Decoder(bytes == null ? new byte[0] : bytes); in.remaining() > 0; ) {
                entries.add(Salvage.Entry.read(in));
            }
            then.accept(entries);
        });
    }

    void lineage(Consumer<@Nullable Lineage> then) {
        fetch(
                out -> out.number(Export.LINEAGE),
                bytes -> then.accept(bytes == null ? null : Lineage.read(new Decoder(bytes))));
    }

    public void snapshot(Consumer<@Nullable Snapshot> then) {
        header(found -> {
            if (found == null) {
                then.accept(null);
                return;
            }
            byte[] image = new byte[found.imageBytes];
            fill(new Snapshot(found.applied, found.mark, found.historyEnd, Pieces.of(image)), image, 0, then);
        });
    }

    private void fill(Snapshot snapshot, byte[] image, int filled, Consumer<@Nullable Snapshot> then) {
        if (filled == image.length) {
            then.accept(snapshot);
            return;
        }
        fetch(out -> out.number(Export.IMAGE).number(snapshot.applied().index()).number(filled), piece -> {
            if (piece == null) {
                then.accept(null);
            } else {
                System.arraycopy(piece, 0, image, filled, piece.length);
                fill(snapshot, image, filled + piece.length, then);
            }
        });
    }

    private void fetch(Encodable request, Consumer<byte @Nullable []> then) {
        router.fetch(
                shard, address, request, answer -> then.accept(answer instanceof Answer.Ok ok ? ok.bytes() : null));
    }
}
