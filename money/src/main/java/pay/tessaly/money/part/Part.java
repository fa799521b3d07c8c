package pay.tessaly.money.part;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;

/**
 * One piece of a shard's replicated state. The same commands and times give it the same state on every replica. Its binary
 * form is its section of the shard's image, and holds all that it hasn't put in the history.
 */
public interface Part extends Encodable {
    PartTag tag();

    /** @param command what follows the tag */
    Reply apply(Decoder command, long nowMs, Effects effects);

    /** Fills an empty part from its section. */
    void load(Decoder section);

    /** What becomes of it when a checkout shard gives half of its ids to a child. */
    Splitting splitting();

    /** Only a hint: so many of these commands come next, for any part, each behind its length. It leaves them unread. */
    default void prefetch(Decoder commands, int most) {}

    /**
     * The shard's level has risen, between two commands. For an image of that level it is called on the empty part, before
     * {@link #load}. Only a part whose rules or forms differ by level needs it.
     */
    default void upgrade(FeatureLevel level) {}
}
