package pay.tessaly.engine.split;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Orchestrator;
import pay.tessaly.money.part.Part;
import pay.tessaly.money.part.PartTag;
import pay.tessaly.money.part.Sections;
import pay.tessaly.money.part.Splitting;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;

/**
 * The part of a checkout shard that carries its splits out, and asks every other part for its share. A child is an ordinary Raft group that starts empty:
 *
 * <ol>
 *   <li>It copies its half of the parent's history through its own log, while the parent goes on serving.
 *   <li>One entry in the parent's log gives the ids up, and appends what was in memory for them to the history.
 *   <li>The child copies on to the end of that, and owns the ids from the entry that completes it.
 * </ol>
 *
 * The child can only copy what the parent has committed, so the ids never have two owners. Neither log waits for a
 * decision of the other's, and nothing is ever taken back: whoever leads the child goes on from its own state.
 */
public final class SplitState implements Part {
    private static final long NO_POSITION = 0;

    final ShardHistory history;
    final Orchestrator orchestrator;
    private final List<Part> others;
    private final Ownership ownership;

    /** In the parent's history. */
    private long copiedUpTo;

    private long lastPositionPage = PositionMap.NO_PAGE;
    private long firstHandoverPart = NO_POSITION;
    private long parkedHoldsTaken;
    private int lastChildHeardFrom;

    private SplitState(List<Part> others, ShardHistory history, Orchestrator orchestrator) {
        this.others = others;
        this.history = history;
        this.orchestrator = orchestrator;
        ownership = orchestrator.ownership();
    }

    /** Makes these the parts of a shard that can split. */
    public static List<Part> addTo(List<Part> parts, ShardHistory history, Orchestrator orchestrator) {
        parts.forEach(part -> Invariant.check(part.splitting() != Splitting.NEVER, part.tag() + " can split"));
        return Stream.concat(parts.stream(), Stream.of(new SplitState(parts, history, orchestrator)))
                .toList();
    }

    @Override
    public PartTag tag() {
        return PartTag.SPLITS;
    }

    @Override
    public Reply apply(Decoder command, long nowMs, Effects effects) {
        switch (SplitCommand.read(command)) {
            case SplitCommand.Copy(HistoryPiece piece) -> copy(piece, effects);
            case SplitCommand.Give(int child, HashSlice _) -> {
                give(child);
                effects.idsMoved(false);
            }
            case SplitCommand.Taken(int child, long parkedHolds) -> {
                if (child > lastChildHeardFrom) {
                    lastChildHeardFrom = child;
                    orchestrator.parkedHolds().countHandedOver(parkedHolds);
                }
            }
        }
        return Reply.NONE;
    }

    private void give(int child) {
        HashSlice given = ownership.halve(child);
        Encoder out = new Encoder();
        Sections.write(others, level(), out, (part, to) -> part.splitting().give(given, to));
        // At this one level, the sagas' spoiled keys follow all the sections.
        if (level() == FeatureLevel.V0_4) {
            orchestrator.spoiledKeys().write(given::contains, out);
        }
        HandoverPart.appendAll(history, child, level(), out.toBytes());
    }

    private void copy(HistoryPiece piece, Effects effects) {
        if (!ownership.isFilling() || piece.from() != copiedUpTo) {
            return;
        }
        List<PositionMap.Pair> positions = new ArrayList<>();
        for (HistoryPiece.Copied record : piece.records()) {
            positions.add(new PositionMap.Pair(record.position(), history.end()));
            if (record.kind() == Stored.HANDOVER && firstHandoverPart == NO_POSITION) {
                firstHandoverPart = history.end();
            }
            Decoder value = new Decoder(record.value());
            if (others.stream().noneMatch(part -> part.splitting().inherit(record.kind(), record.key(), value))) {
                history.append(record.kind(), record.key(), value::copyRest);
            }
        }
        lastPositionPage = PositionMap.append(history, lastPositionPage, positions);
        copiedUpTo = piece.next();
        switch (piece.reach()) {
            case PART_WAY -> {}
            case END_OF_HISTORY -> ownership.catchUp();
            case END_OF_HANDOVER -> {
                takeOver();
                effects.idsMoved(true);
            }
        }
    }

    private void takeOver() {
        HandoverPart whole = HandoverPart.readAll(history, firstHandoverPart);
        Invariant.check(level().atLeast(whole.level()), "a child is at the level of its handover");
        ownership.takeOver(history.end(), copiedUpTo);
        Sections.read(
                others,
                whole.level(),
                whole.bytes(),
                (part, in) -> part.splitting().take(in, whole.level(), new PositionMap(history, lastPositionPage)));
        if (whole.bytes().remaining() > 0) {
            orchestrator.spoiledKeys().load(whole.bytes());
        }
        parkedHoldsTaken = orchestrator.splitting().parkedHoldsTaken();
    }

    FeatureLevel level() {
        return orchestrator.level();
    }

    Ownership ownership() {
        return ownership;
    }

    public long copiedUpTo() {
        return copiedUpTo;
    }

    /** The command that takes over scans the history from the handover's first part on, and {@link #sharesOldOutbox} reads that part. */
    public long pinnedFrom() {
        return firstHandoverPart != NO_POSITION
                        && (ownership.isFilling() || orchestrator.outbox().isSharing())
                ? firstHandoverPart
                : Long.MAX_VALUE;
    }

    /** Whether it has entries left that a parent of release 0.3 may have handed over. */
    boolean sharesOldOutbox() {
        return orchestrator.outbox().isSharing()
                && HandoverPart.read(history.read(firstHandoverPart)).level() == FeatureLevel.V0_3;
    }

    long parkedHoldsTaken() {
        return parkedHoldsTaken;
    }

    /** A child has its own, from its start. */
    @Override
    public Splitting splitting() {
        return Splitting.STAYS_WITH_PARENT;
    }

    @Override
    public void write(Encoder out) {
        out.flag(!ownership.isWhole());
        if (!ownership.isWhole()) {
            ownership.write(out);
            orchestrator.outbox().writeSharing(out);
            out.number(copiedUpTo)
                    .number(lastPositionPage)
                    .number(firstHandoverPart)
                    .number(parkedHoldsTaken)
                    .number(lastChildHeardFrom);
        }
    }

    @Override
    public void load(Decoder section) {
        if (section.flag()) {
            ownership.load(section);
            orchestrator.outbox().loadSharing(section);
            copiedUpTo = section.number();
            lastPositionPage = section.number();
            firstHandoverPart = section.number();
            parkedHoldsTaken = section.number();
            lastChildHeardFrom = section.count();
        }
    }
}
