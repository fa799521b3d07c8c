package pay.tessaly.engine.part;

/** What a leader must finish before its shard may rise from below {@link pay.tessaly.base.FeatureLevel#FLOOR}. */
@FunctionalInterface
public interface OldWork {
    OldWork NONE = () -> true;

    /** Goes on with it, and says whether it is done and committed. Called about ten times a second. */
    boolean proceed();

    default void end() {}
}
