package pay.tessaly.money.part;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.Invariant;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Ownership;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Requester;
import pay.tessaly.money.saga.Signature;
import pay.tessaly.money.saga.Verdict;

/**
 * All that a shard replicates: its feature level and its parts. It hands each committed command to the part whose tag it
 * bears. It needs nothing of a node, so a tool can load an image and replay a log with it.
 *
 * <p>The level rises by a command, so every replica, and every replay, changes its rules between the same two others.
 */
public final class ShardState implements Encodable {
    private final List<Part> parts;
    private final Map<PartTag, Part> byTag = new EnumMap<>(PartTag.class);
    private final EnclosingHistory history;
    private final Ownership ownership;
    private final Effects effects;
    private FeatureLevel level = FeatureLevel.V0_2;

    /** @param effects collects what the commands ask of the shard's leader, once there is one */
    public ShardState(List<Part> parts, EnclosingHistory history, Ownership ownership, Effects effects) {
        this.history = history;
        this.parts = parts.stream().sorted(Comparator.comparing(Part::tag)).toList();
        this.ownership = ownership;
        this.effects = effects;
        effects.setWanted(false);
        parts.forEach(part -> Invariant.check(byTag.put(part.tag(), part) == null, "a tag names one part"));
    }

    /** The reply must be written before the next command. */
    public Reply apply(Decoder command, long nowMs) {
        history.open(command);
        if (FeatureLevel.isMarkNext(command)) {
            upgrade(FeatureLevel.readMark(command));
            effects.upgraded();
            return Reply.NONE;
        }
        Permit permit = Permit.take(command);
        if (permit != null && permits().has(permit)) {
            return Verdict.PERMIT_SPENT;
        }
        Signature signature = Signature.take(command);
        Requester signer = signature.requester();
        PartTag tag = PartTag.take(command);
        Part part = byTag.get(tag);
        if (part == null || !level.atLeast(tag.since())) {
            throw MalformedException.unknown("part of this shard", tag.number());
        }
        Reply reply = part.apply(command, nowMs, effects);
        if (effects.takeWasCarriedOut() && permit != null) {
            permits().spend(permit, true);
        }
        String request = level.atLeast(FeatureLevel.V0_7) ? signature.request() : "";
        for (Act act = effects.nextAct(signer, request); act != null; act = effects.nextAct(signer, request)) {
            audit(act, nowMs);
        }
        return reply;
    }

    private SpentPermits permits() {
        return (SpentPermits) requireNonNull(byTag.get(PartTag.PERMITS));
    }

    /** What has no name was done by the cluster itself, as a run's payouts are. */
    private void audit(Act act, long nowMs) {
        if (level.atLeast(PartTag.AUDIT.since()) && !act.requester().key().isEmpty()) {
            ((AuditLog) requireNonNull(byTag.get(PartTag.AUDIT))).add(act, nowMs);
        }
    }

    private void upgrade(FeatureLevel next) {
        if (!level.atLeast(next)) {
            level = next;
            history.upgrade(next);
            parts.forEach(part -> part.upgrade(next));
        }
    }

    @Override
    public void write(Encoder out) {
        Sections.write(parts, level, level.writeMark(out), Part::write);
    }

    /** Fills an empty state from its binary form, of any level. */
    public void load(Decoder image) {
        upgrade(FeatureLevel.readMark(image));
        Sections.read(parts, level, image, Part::load);
    }

    public List<Part> parts() {
        return parts;
    }

    /** The one part of this class. */
    public <P> P part(Class<P> type) {
        return parts.stream()
                .filter(type::isInstance)
                .map(type::cast)
                .findFirst()
                .orElseThrow();
    }

    public FeatureLevel level() {
        return level;
    }

    public EnclosingHistory history() {
        return history;
    }

    public Ownership ownership() {
        return ownership;
    }

    public Effects effects() {
        return effects;
    }
}
