package pay.tessaly.money.reconcile;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.Stored;

/** Finds the first break of an operation. Gateways may share ids, so each one's operations have keys of their own. */
public record BreakIndex(ShardHistory history, Books books, IntFunction<@Nullable Break> byNumber) {
    private static final String GATEWAYS = "!gateways";

    /** In place of a gateway, for a key from before they were told apart. */
    private static final int ANY = -1;

    /**
     * Until this is called, an id is taken for the same operation at every gateway, unless its owners differ.
     *
     * @param founded how many gateways an owner's hash chooses among
     */
    void tellGatewaysApart(int founded) {
        if (!tellsGatewaysApart()) {
            saveGateways(founded, founded);
        }
    }

    /** @param used no key has a place beyond these */
    private void saveGateways(int founded, int used) {
        history.append(Stored.BREAK_INDEX, GATEWAYS, out -> out.number(founded).number(used));
    }

    public boolean tellsGatewaysApart() {
        return history.find(GATEWAYS) != null;
    }

    /** Whether the capture that this refund is of has ever been a break. */
    public boolean hasCaptureOf(Movement refund, String checkout, GatewayNumber gateway) {
        var capture = new Movement(refund.parent(), Movement.Type.CAPTURE, refund.currency(), refund.amount(), "", "");
        return numberOf(capture, checkout, gateway) != 0;
    }

    /** 0 if it has none. After a split the break may be another shard's. */
    int numberOf(Movement operation, String owner, GatewayNumber gateway) {
        return numberAt(key(operation, owner, gateway));
    }

    @Nullable
    Break firstOf(Movement operation, String owner, GatewayNumber gateway) {
        return at(key(operation, owner, gateway));
    }

    /** By its row's reference, for an operation whose gateway a restored shard may not know. */
    @Nullable
    Break firstOf(OperationName name, boolean ofFailure) {
        ShardHistory.Item gateways = history.find(GATEWAYS);
        int used = gateways == null ? 0 : usedIn(gateways.value());
        for (int place = ANY; place < used; place++) {
            Break found = at(key(place, ofFailure, name.id(), name.owner()));
            if (found != null
                    && (gateways == null || books.nameOf(found.difference()).equals(name))) {
                return found;
            }
        }
        return null;
    }

    private static int usedIn(Decoder gateways) {
        gateways.count();
        return gateways.count();
    }

    void add(Difference found, int number) {
        String key = key(found.either(), found.owner(), found.gateway());
        history.append(Stored.BREAK_INDEX, key, out -> out.number(number));
        ShardHistory.Item gateways = history.find(GATEWAYS);
        if (gateways != null
                && found.gateway().number() > usedIn(gateways.value().fork())) {
            saveGateways(gateways.value().count(), found.gateway().number());
        }
    }

    private String key(Movement operation, String owner, GatewayNumber gateway) {
        String shared = key(ANY, operation.type().isFailure(), operation.id(), owner);
        ShardHistory.Item gateways = history.find(GATEWAYS);
        if (gateways == null) {
            return shared;
        }
        int founded = gateways.value().count();
        int place = owner.isEmpty() && !gateway.isRecorded() ? 0 : gateway.place(owner, founded);
        Break older = at(shared);
        return older != null && older.difference().place(founded).orElse(place) == place
                ? shared
                : key(place, operation.type().isFailure(), operation.id(), owner);
    }

    /** A failure has its operation's id, and a key of its own. A row without a reference shares the key of its record. */
    private String key(int place, boolean ofFailure, String id, String owner) {
        String kind = (ofFailure ? "!failure" : "!operation") + (place == ANY ? "" : "#" + place);
        String own = kind + '@' + owner + ':' + id;
        String plain = kind + ':' + id;
        if (owner.isEmpty() || !books.level().atLeast(FeatureLevel.V0_4)) {
            return plain;
        }
        Break first = at(plain);
        boolean isTaken = first != null
                && !first.difference().owner().isEmpty()
                && !first.difference().owner().equals(owner);
        return isTaken || at(own) != null ? own : plain;
    }

    private @Nullable Break at(String key) {
        int number = numberAt(key);
        return number == 0 ? null : byNumber.apply(number);
    }

    private int numberAt(String key) {
        ShardHistory.Item indexed = history.find(key);
        return indexed == null ? 0 : indexed.value().count();
    }
}
