package pay.tessaly.backoffice.verify;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.engine.query.Head;

/**
 * What the verification of one shard has found so far.
 *
 * @param entriesRead from all replicas together
 * @param head of the replica that was furthest
 */
public record Findings(
        boolean isOver, long entriesRead, int replicasChecked, int accounts, Head head, List<String> faults)
        implements Encodable {
    static final Findings WAITING = new Findings(false, 0, 0, 0, Head.NONE, List.of());

    @Override
    public void write(Encoder out) {
        head.write(out.flag(isOver).number(entriesRead).number(replicasChecked).number(accounts));
        out.list(faults, (fault, to) -> to.text(fault));
    }

    public static Findings read(Decoder in) {
        return new Findings(in.flag(), in.number(), in.count(), in.count(), Head.read(in), in.list(Decoder::text));
    }
}
