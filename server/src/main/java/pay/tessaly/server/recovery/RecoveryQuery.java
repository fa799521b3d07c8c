package pay.tessaly.server.recovery;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Saga;
import pay.tessaly.money.saga.Verdict;

/**
 * Asks a leader for its {@link RecoveryStatus}, after it has failed some of the refunds and payouts that were never sent.
 *
 * @param failing the keys of their sagas
 */
public record RecoveryQuery(boolean failingAll, List<String> failing) implements Encodable {
    public static final RecoveryQuery STATUS = new RecoveryQuery(false, List.of());

    public Reply answer(@Nullable Recovery recovery) {
        if (recovery == null) {
            return Verdict.NOT_FOUND;
        }
        recovery.failUnsent(ref -> failingAll || failing.contains(Saga.key(ref.owner(), ref.part())));
        return Reply.of(recovery.status());
    }

    @Override
    public void write(Encoder out) {
        out.flag(failingAll).list(failing, (key, to) -> to.text(key));
    }

    public static RecoveryQuery read(Decoder in) {
        return new RecoveryQuery(in.flag(), in.list(Decoder::text));
    }
}
