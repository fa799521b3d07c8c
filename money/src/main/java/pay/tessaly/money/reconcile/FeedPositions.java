package pay.tessaly.money.reconcile;

import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Verdict;

/** A {@link Position} in each gateway's feed. */
public final class FeedPositions implements Encodable {
    private final Map<Integer, Position> byGateway = new TreeMap<>();

    public Position of(int gateway) {
        return byGateway.getOrDefault(gateway, Position.atStartOf(""));
    }

    Reply save(int gateway, Position position) {
        byGateway.put(gateway, position);
        return Verdict.OK;
    }

    @Override
    public void write(Encoder out) {
        out.list(byGateway.entrySet(), (each, to) -> each.getValue().write(to.number(each.getKey())));
    }

    void load(Decoder in) {
        for (int left = in.count(); left > 0; left--) {
            byGateway.put(in.count(), Position.read(in));
        }
    }
}
