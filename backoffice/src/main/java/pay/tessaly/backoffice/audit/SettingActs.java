package pay.tessaly.backoffice.audit;

import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.SettingFamily;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.part.AuditLog;
import pay.tessaly.money.part.AuditLog.Dated;
import pay.tessaly.money.saga.Act;

/**
 * The directory keeps no history. So a change of its settings brings its {@link Act} as one more setting, in the same commit, and
 * that stays until the home ledger shard has filed it.
 */
public final class SettingActs {
    private static final String PREFIX = "act/";
    private static final SettingFamily<Dated> WAITING = new SettingFamily<>(
            PREFIX,
            (key, text) ->
                    Dated.read(PREFIX + key, new Decoder(Base64.getDecoder().decode(text))),
            SettingActs::valueOf);
    private static final int MAX_FILED = 200;

    private SettingActs() {}

    public static String nameFor(long change) {
        return PREFIX + Long.toHexString(change);
    }

    /** It is later than all that wait, even if they were dated by clocks that are ahead. */
    public static Dated dated(String name, Act act, Placement placement, long wallMs) {
        if (!placement.featureLevel().atLeast(FeatureLevel.V0_6)) {
            return new Dated(name, act, Dated.UNKNOWN);
        }
        return new Dated(
                name,
                act,
                waitingIn(placement).stream().mapToLong(each -> each.atMs() + 1).reduce(wallMs, Math::max));
    }

    public static String valueOf(Dated dated) {
        Encoder value = new Encoder();
        dated.act().write(value);
        return Base64.getEncoder()
                .encodeToString((dated.atMs() == Dated.UNKNOWN ? value : value.number(dated.atMs())).toBytes());
    }

    /** Oldest first. Their ids are their settings' names. */
    public static List<Dated> waitingIn(Placement placement) {
        return WAITING.allIn(placement).values().stream()
                .sorted(Comparator.comparingLong(Dated::atMs))
                .toList();
    }

    /** The commands that file the first {@value #MAX_FILED} of these. */
    public static List<Encodable> filing(List<Dated> acts, Placement placement) {
        List<Dated> first = acts.stream().limit(MAX_FILED).toList();
        return placement.featureLevel().atLeast(FeatureLevel.V0_6) && !first.isEmpty()
                ? List.of(AuditLog.fileAll(first))
                : first.stream()
                        .map(each -> AuditLog.file(each.id(), each.act()))
                        .toList();
    }

    public static int homeShard(Placement placement) {
        return placement.shards(ShardKinds.LEDGER).get(Finance.HOME).id();
    }
}
