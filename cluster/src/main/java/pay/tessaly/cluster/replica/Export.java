package pay.tessaly.cluster.replica;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.cluster.store.ShardStore;
import pay.tessaly.cluster.store.Snapshot;

/** Serves a replica's state to an {@link Import}, a piece at a time. Only committed state is ever served. */
final class Export {
    static final int PIECE_BYTES = 512 << 10;
    static final int HISTORY = 0;
    static final int SNAPSHOT = 1;
    static final int IMAGE = 2;
    static final int FENCE = 3;
    static final int TESTAMENT = 4;

    /** For a position from outside the cluster, where finding no record doesn't mean that the file is damaged. */
    static final int HISTORY_IF_VALID = 5;

    private static final long KEEP_UNUSED_MS = 10_000;

    private final Loop loop;
    private final ShardStore store;

    /** By the index that each is as of. There is one for each replica that is copying from here. */
    private final Map<Long, Snapshot> snapshots = new HashMap<>();

    private @Nullable Testament testament;
    private long usedMs;

    Export(Loop loop, ShardStore store) {
        this.loop = loop;
        this.store = store;
    }

    void leave(@Nullable Testament last) {
        testament = last;
    }

    void serve(Decoder request, Service service, Consumer<Answer> reply) {
        usedMs = loop.nowMs();
        int type = request.count();
        switch (type) {
            case HISTORY ->
                store.readHistory(request.number(), PIECE_BYTES, records -> reply.accept(new Answer.Ok(records)));
            case HISTORY_IF_VALID -> {
                long from = request.number();
                if (from > 0 && store.archive().scan(from, _ -> false)) {
                    store.readHistory(from, PIECE_BYTES, records -> reply.accept(new Answer.Ok(records)));
                } else {
                    reply.accept(Answer.unavailable("no record starts there"));
                }
            }
            case SNAPSHOT -> {
                if (snapshots.size() >= Shard.SLOTS) {
                    snapshots.remove(Collections.min(snapshots.keySet()));
                }
                Snapshot snapshot =
                        snapshots.computeIfAbsent(store.log().applied().index(), _ -> store.snapshot(service));
                reply.accept(Answer.ok(out -> {
                    snapshot.applied().write(out.number(snapshot.historyEnd()).number(snapshot.image().length));
                    snapshot.mark().write(out);
                }));
            }
            case IMAGE -> {
                Snapshot snapshot = snapshots.get(request.number());
                int from = request.count();
                reply.accept(
                        snapshot == null
                                ? Answer.unavailable("the snapshot is gone")
                                : new Answer.Ok(Arrays.copyOfRange(
                                        snapshot.image(),
                                        from,
                                        Math.min(snapshot.image().length, from + PIECE_BYTES))));
            }
            case FENCE -> {
                int slot = request.count();
                boolean known = store.log().epoch(slot) >= request.count()
                        && !store.log().mark().excludes(slot);
                store.log()
                        .whenDurable(
                                () -> reply.accept(known ? new Answer.Ok(new byte[0]) : Answer.unavailable("not yet")));
            }
            case TESTAMENT ->
                reply.accept(
                        testament != null
                                        && testament.slot() == request.count()
                                        && testament.epoch() + 1 == request.count()
                                ? Answer.ok(testament)
                                : Answer.unavailable("no testament for that seat"));
            default -> throw MalformedException.unknown("fetch", type);
        }
    }

    void tick() {
        if (loop.nowMs() - usedMs > KEEP_UNUSED_MS) {
            snapshots.clear();
        }
    }
}
