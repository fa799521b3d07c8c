package pay.tessaly.money.saga;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;

/** What a shard's leader and its reconciliation see of its sagas, whichever kind of shard it is. */
public interface SagaStateMachine {
    /** The shard's feature level, which decides the rules that it applies and the form of what it stores. */
    FeatureLevel level();

    /** The saga with this key, open or final. */
    @Nullable
    Saga find(String key);

    /** See {@link Sagas#show}. */
    Reply show(String key);

    /** The saga as a reader must see it. */
    default Saga shown(Saga saga) {
        return saga;
    }

    /** The keys of the open sagas that aren't parked. It unpacks none. */
    List<String> openKeys();

    void forEachOpenSaga(Consumer<Saga> action);

    default SagaBytes bytesOfCheckouts() {
        return new SagaBytes();
    }

    /** Those of its refunds or payouts. */
    SagaBytes bytesOfTransfers();

    SpoiledKeys spoiledKeys();
}
