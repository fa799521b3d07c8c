package pay.tessaly.engine.backup;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.Pieces;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.Answer;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.saga.Reply;

/**
 * One leader's part in backups: it keeps an image of its shard until that has been fetched.
 *
 * <p>A ledger's copy must have every entry that a checkout shard's copy has dropped from its outbox, and none that it
 * hasn't made yet. So checkout shards first <em>hold</em>: they go on sending entries but drop none. Then the ledger's
 * images are taken, and then theirs. What was dropped was posted before the hold, and what is posted was made before
 * the later image. A hold lives only in one leader's memory, and an image is refused unless it is still unbroken.
 */
public final class BackupBarrier {
    /** Checkouts can't complete meanwhile, so a backup that stalls is given up. */
    private static final long USUAL_HOLD_MS = 2000;

    /** For the try that follows a slow one. A backup's command waits 15 s for the whole cut. */
    private static final long MAX_HOLD_MS = 12_000;

    private static final long REMEMBER_MS = 60_000;

    private static final long KEEP_UNREAD_MS = 600_000;
    private static final long KEEP_READ_MS = 15_000;
    private static final int MAX_KEPT = 2;
    private static final int PIECE_BYTES = 512 << 10;

    /** What identifies an image. */
    public record Taken(long historyEnd, int imageBytes, int checksum) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.number(historyEnd).number(imageBytes).fixed32(checksum);
        }

        public static Taken read(Decoder in) {
            return new Taken(in.number(), in.count(), in.fixed32());
        }

        static Taken of(long historyEnd, Pieces image) {
            return new Taken(historyEnd, image.size(), image.checksum());
        }

        public boolean describes(Pieces image) {
            return equals(of(historyEnd, image));
        }
    }

    private record Kept(Taken taken, Pieces image, long untilMs) {}

    private record Hold(long sinceMs, long untilMs) {}

    private final Loop loop;
    private final Leader leader;
    private final ShardHistory history;
    private final boolean needsHold;
    private final Map<Long, Hold> holds = new HashMap<>();
    private final Map<Long, Hold> lapsed = new HashMap<>();
    private final LinkedHashMap<Long, Kept> kept = new LinkedHashMap<>();
    private long holdMs = USUAL_HOLD_MS;
    private long measuredMs;

    public BackupBarrier(Loop loop, Leader leader, ShardHistory history, boolean needsHold) {
        this.loop = loop;
        this.leader = leader;
        this.history = history;
        this.needsHold = needsHold;
    }

    public boolean isHolding() {
        return !holds.isEmpty();
    }

    /**
     * A copy of a HOLD may come late, when the ledger's images are taken already. So a hold answers with a token of its
     * own, which the TAKE must bring.
     */
    public void answer(BarrierQuery query, Consumer<Answer> reply) {
        switch (query.step()) {
            case HOLD -> {
                long token = loop.random().nextLong(Long.MAX_VALUE);
                holds.put(token, new Hold(loop.nowMs(), loop.nowMs() + holdMs));
                reply.accept(ok(out -> out.number(token)));
            }
            case TAKE -> reply.accept(take(query.id()));
            case READ -> reply.accept(read(query.id(), query.from()));
            case BOOKMARK -> leader.gate().bookmark(leader.firstEntry(), query.id(), reply);
        }
    }

    private Answer take(long id) {
        Kept cut = kept.get(id);
        if (cut == null) {
            if (needsHold && !endHold(id)) {
                return Answer.unavailable("a shard changed its leader or was slow while the backup began");
            }
            Pieces image = leader.image();
            cut = new Kept(Taken.of(history.end(), image), image, loop.nowMs() + KEEP_UNREAD_MS);
            kept.put(id, cut);
            if (kept.size() > MAX_KEPT) {
                kept.pollFirstEntry();
            }
        }
        return ok(cut.taken);
    }

    /** Returns whether it was unbroken. Either way it shows how long a cut takes, and the next hold allows for twice that. */
    private boolean endHold(long token) {
        Hold unbroken = holds.remove(token);
        Hold hold = unbroken == null ? lapsed.remove(token) : unbroken;
        if (hold != null) {
            measuredMs = loop.nowMs();
            holdMs = Math.clamp(2 * (measuredMs - hold.sinceMs), USUAL_HOLD_MS, MAX_HOLD_MS);
        }
        return unbroken != null;
    }

    private Answer read(long id, int from) {
        Kept cut = kept.get(id);
        if (cut == null || from > cut.image.size()) {
            return Answer.unavailable("the shard's leader no longer has this image");
        }
        byte[] piece = cut.image.copy(from, PIECE_BYTES);
        if (from + piece.length == cut.image.size()) {
            kept.put(id, new Kept(cut.taken, cut.image, loop.nowMs() + KEEP_READ_MS));
        }
        return ok(out -> out.raw(piece, 0, piece.length));
    }

    private static Answer ok(Encodable body) {
        return Answer.ok(Reply.of(body)::writeReply);
    }

    public void tick() {
        long nowMs = loop.nowMs();
        holds.forEach((token, hold) -> {
            if (nowMs >= hold.untilMs) {
                lapsed.put(token, hold);
            }
        });
        holds.keySet().removeIf(lapsed::containsKey);
        lapsed.values().removeIf(hold -> nowMs >= hold.untilMs + REMEMBER_MS);
        if (nowMs >= measuredMs + REMEMBER_MS) {
            holdMs = USUAL_HOLD_MS;
        }
        kept.values().removeIf(cut -> nowMs >= cut.untilMs);
    }
}
