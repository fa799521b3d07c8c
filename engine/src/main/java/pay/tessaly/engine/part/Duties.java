package pay.tessaly.engine.part;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.statemachine.Leader;
import pay.tessaly.money.part.PartTag;

/** The duties of one {@link Stint}, by their parts' tags. A part that has none takes no command or query from a caller. */
public final class Duties {
    /** Starts a shard's duties. */
    public interface Factory {
        Duties start(Stint stint);

        /** Comes in their place while the shard is below the floor. */
        OldWork finishOldWork(Leader leader);
    }

    private final SagaDuty sagas;
    private final Map<PartTag, Duty> byTag = new EnumMap<>(PartTag.class);
    private BooleanSupplier callersWait = () -> false;

    public Duties(SagaDuty sagas) {
        this.sagas = sagas;
        byTag.put(PartTag.SAGAS, sagas);
    }

    public Duties with(PartTag tag, Duty duty) {
        byTag.put(tag, duty);
        return this;
    }

    public Duties keepingCallersOutWhile(BooleanSupplier condition) {
        callersWait = condition;
        return this;
    }

    boolean keepsCallersOut() {
        return callersWait.getAsBoolean();
    }

    SagaDuty sagas() {
        return sagas;
    }

    Duty of(PartTag tag) {
        Duty duty = byTag.get(tag);
        if (duty == null) {
            throw MalformedException.unknown("part of this shard", tag.number());
        }
        return duty;
    }

    /** A part that the shard lacks as yet must propose nothing, since its replicas may run the last release. */
    void tick(FeatureLevel level) {
        byTag.forEach((tag, duty) -> {
            if (level.atLeast(tag.since())) {
                duty.tick();
            }
        });
    }

    void end() {
        byTag.values().forEach(Duty::end);
    }
}
