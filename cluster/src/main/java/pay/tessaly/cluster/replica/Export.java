package pay.tessaly.cluster.replica;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.statemachine.StateMachine;
import pay.tessaly.cluster.store.LogPosition;
import pay.tessaly.cluster.store.OutlineCopy;
import pay.tessaly.cluster.store.SegmentId;
import pay.tessaly.cluster.store.ShardStore;
import pay.tessaly.cluster.store.Snapshot;

/** Serves a replica's state to an {@link Import}, a piece at a time. Only committed state is ever served. */
final class Export {
    static final int PIECE_BYTES = 512 << 10;
    static final int MAX_PIECE_BYTES = 4 << 20;
    static final int HISTORY = 0;
    static final int SNAPSHOT = 1;
    static final int IMAGE = 2;
    static final int FENCE = 3;

    /** Like {@link #HISTORY}, for a position at which no record may start. */
    static final int HISTORY_IF_VALID = 5;

    static final int LINEAGE = 16;
    static final int REPLACES = 17;
    static final int COMMITTED = 18;
    static final int HISTORY_PIECE = 24;
    static final int APPLIED_INDEX = 25;

    /** A retired replica's {@link HandoffState}, from the disk if need be. */
    static final int KEPT_STATE = 26;

    /** Only where old history is evicted, and so from level V0_5 on. */
    static final int OUTLINE = 27;

    /** See {@link LogMending}. Since V0_6. */
    static final int SALVAGE = 28;

    /** These four are {@link FileExport}'s. */
    static final int SEGMENTS = 29;

    static final int SEGMENT_PIECE = 30;
    static final int RUNS = 31;
    static final int RUN_PIECE = 32;

    /** Since V0_7, as are the next two. */
    static final int OUTLINES = 33;

    static final int RECORDS_AT_HAND = 34;
    static final int SEGMENT_ID = 35;

    /** Since V0_8. */
    static final int LONE_SEGMENT = 40;

    private static final long KEEP_UNUSED_MS = 10_000;

    private final Loop loop;
    private final View view;
    private final int shard;
    private final ShardStore store;
    private final ReadAhead readAhead;
    private final FileExport files;
    private final Consumer<LogPosition> onCommitted;
    private final BooleanSupplier isSoundVoter;

    /** By the index that each is as of. There is one for each replica that is copying from here. */
    private final Map<Long, Snapshot> snapshots = new HashMap<>();

    private @Nullable HandoffState handoffState;
    private long usedMs;
    private long snapshotUsedMs;

    /** @param isSoundVoter whether the replica has an assignment, and knows of no loss in it */
    Export(
            Reactor reactor,
            int shard,
            ShardStore store,
            Consumer<LogPosition> onCommitted,
            BooleanSupplier isSoundVoter) {
        this.isSoundVoter = isSoundVoter;
        this.onCommitted = onCommitted;
        loop = reactor.loop();
        view = reactor.view();
        this.shard = shard;
        this.store = store;
        readAhead = new ReadAhead(store::readHistory, store::readPieces);
        files = new FileExport(loop, store.copies());
    }

    void leave(@Nullable HandoffState last) {
        handoffState = last;
    }

    /** @param stateMachine null while the replica is being loaded, when only its history is served */
    void serve(Decoder request, @Nullable StateMachine stateMachine, Consumer<Answer> reply) {
        usedMs = loop.nowMs();
        int type = request.count();
        Consumer<byte @Nullable []> sendRecords =
                records -> reply.accept(records == null ? refusalOfRecords() : new Answer.Ok(records));
        if (type == HISTORY || type == HISTORY_IF_VALID) {
            store.readHistory(request.number(), PIECE_BYTES, sendRecords);
        } else if (type == HISTORY_PIECE) {
            readAhead.serve(request.number(), Math.min(request.count(), MAX_PIECE_BYTES), sendRecords);
        } else if (type == OUTLINE) {
            store.readOutline(request.number(), request.number(), sendRecords);
        } else if (type == OUTLINES) {
            store.readOutlines(
                    request.number(),
                    request.number(),
                    PIECE_BYTES,
                    copies -> sendRecords.accept(
                            copies == null
                                    ? null
                                    : new Encoder()
                                            .list(copies, OutlineCopy::write)
                                            .toBytes()));
        } else if (type == RECORDS_AT_HAND) {
            long from = request.number();
            store.readAtHand(from, from + Math.min(request.count(), MAX_PIECE_BYTES), sendRecords);
        } else if (type == SALVAGE) {
            LogPosition last = LogPosition.read(request);
            reply.accept(Answer.ok(out -> store.log().spare(last).writeBackFrom(last, PIECE_BYTES, out)));
        } else if (stateMachine == null) {
            reply.accept(Answer.unavailable("the replica is being loaded"));
        } else {
            serve(type, request, stateMachine, reply);
        }
    }

    private Answer refusalOfRecords() {
        String storeFault = store.cold().lastFailure();
        return storeFault.isEmpty() ? Answer.unavailable("no record starts there") : FetchWait.refusal(storeFault);
    }

    private void serve(int type, Decoder request, StateMachine stateMachine, Consumer<Answer> reply) {
        switch (type) {
            case LINEAGE -> reply.accept(Answer.ok(store.log().lineage()));
            case APPLIED_INDEX ->
                reply.accept(Answer.ok(out -> out.number(store.log().applied().index())));
            case COMMITTED -> {
                onCommitted.accept(LogPosition.read(request));
                reply.accept(new Answer.Ok(new byte[0]));
            }
            case REPLACES ->
                reply.accept(
                        Disposal.replaces(request, view, shard, store)
                                ? new Answer.Ok(new byte[0])
                                : Answer.unavailable("keep that copy"));
            case SNAPSHOT -> {
                snapshotUsedMs = usedMs;
                if (snapshots.size() >= view.placement().shard(shard).replicas()) {
                    snapshots.remove(Collections.min(snapshots.keySet()));
                }
                Snapshot snapshot =
                        snapshots.computeIfAbsent(store.log().applied().index(), _ -> store.snapshot(stateMachine));
                reply.accept(Answer.ok(out -> {
                    snapshot.applied()
                            .write(out.number(snapshot.historyEnd())
                                    .number(snapshot.pieces().size()));
                    snapshot.mark().write(out);
                }));
            }
            case IMAGE -> {
                snapshotUsedMs = usedMs;
                Snapshot snapshot = snapshots.get(request.number());
                int from = request.count();
                reply.accept(
                        snapshot == null
                                ? Answer.unavailable("the snapshot is gone")
                                : new Answer.Ok(snapshot.pieces().copy(from, PIECE_BYTES)));
            }
            case FENCE -> {
                int replicaId = request.count();
                boolean known = store.log().epoch(replicaId) >= request.count()
                        && !store.log().mark().excludes(replicaId)
                        && isSoundVoter.getAsBoolean();
                store.log()
                        .whenDurable(
                                () -> reply.accept(known ? new Answer.Ok(new byte[0]) : Answer.unavailable("not yet")));
            }
            case SEGMENTS -> files.listSegments(request, reply);
            case SEGMENT_ID ->
                store.readSegmentId(
                        request.number(),
                        id -> reply.accept(Answer.ok(out -> out.list(id.stream().toList(), SegmentId::write))));
            case SEGMENT_PIECE -> files.serveSegment(request, reply);
            case LONE_SEGMENT -> files.serveLoneSegment(request, reply);
            case RUNS -> files.listRuns(reply);
            case RUN_PIECE -> files.serveRun(request, reply);
            case KEPT_STATE -> reply.accept(handOver(request.count(), request.count() - 1));
            default -> throw MalformedException.unknown("fetch", type);
        }
    }

    /** The answer to {@link #KEPT_STATE} first says whether the replica had passed the restart rule when it retired. */
    private Answer handOver(int replicaId, int epoch) {
        boolean isCertain =
                handoffState != null && handoffState.replicaId() == replicaId && handoffState.epoch() == epoch;
        Shard placed = view.placement().shard(shard);
        boolean hasRetired = replicaId < placed.replicas()
                && placed.assignments().get(replicaId).epoch() > epoch;
        HandoffState state = isCertain
                ? handoffState
                : hasRetired && !isSoundVoter.getAsBoolean()
                        ? HandoffState.kept(replicaId, epoch, placed.replicas(), store.log())
                        : null;
        return state == null
                ? Answer.unavailable("no handoff state for that assignment")
                : Answer.ok(out -> state.write(out.flag(isCertain)));
    }

    void tick() {
        files.tick();
        // Other fetches may never pause, and an image keeps its sagas in memory after they have ended.
        if (loop.nowMs() - snapshotUsedMs > KEEP_UNUSED_MS) {
            snapshots.clear();
        }
        if (loop.nowMs() - usedMs > KEEP_UNUSED_MS) {
            readAhead.clear();
        }
    }
}
