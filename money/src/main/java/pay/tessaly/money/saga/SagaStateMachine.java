package pay.tessaly.money.saga;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;

/**
 * The whole state of one shard, as a deterministic state machine: the same commands and times give the same state.
 * Its binary form holds all that isn't in the history.
 */
public interface SagaStateMachine extends Encodable {
    Reply apply(Decoder command, long nowMs, Effects effects);

    /** The shard's feature level, which decides the rules that it applies and the form of what it stores. */
    FeatureLevel level();

    /** Called between two commands, or on the empty book before an image of that level is loaded. */
    void upgrade(FeatureLevel level);

    /** The saga with this key, open or final. */
    @Nullable
    Saga find(String key);

    /** See {@link Sagas#show}. */
    Reply show(String key);

    void forEachOpenSaga(Consumer<Saga> action);

    SpoiledKeys spoiledKeys();

    /** Fills an empty book from its binary form. */
    void load(Decoder in);
}
