package pay.tessaly.cluster.store;

import org.jspecify.annotations.Nullable;

/**
 * What was found on disk of one replica.
 *
 * @param saved null if it has no checkpoint, and starts empty
 * @param loss the part whose damage left its log short, if any
 * @param behindDamage whether its next start would have to read damaged log again
 */
record Recovered(@Nullable CheckpointFile saved, LogState log, DamageCounts.@Nullable Part loss, boolean behindDamage) {
    static Recovered nothing() {
        return new Recovered(null, new LogState(), null, false);
    }
}
