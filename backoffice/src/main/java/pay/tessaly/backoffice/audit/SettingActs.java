package pay.tessaly.backoffice.audit;

import java.util.Base64;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.saga.Act;

/**
 * The directory keeps no history. So a change of its settings brings its {@link Act} as one more setting, in the same commit, and
 * that stays until the home ledger shard has filed it.
 */
public final class SettingActs {
    private static final String PREFIX = "act/";

    private SettingActs() {}

    public static String nameFor(long change) {
        return PREFIX + Long.toHexString(change);
    }

    public static String valueOf(Act act) {
        return Base64.getEncoder().encodeToString(act.toBytes());
    }

    /** By their settings' names. */
    static Map<String, Act> waitingIn(Placement placement) {
        Map<String, Act> acts = new TreeMap<>();
        placement
                .settingsUnder(PREFIX)
                .forEach((name, value) ->
                        acts.put(name, Act.read(new Decoder(Base64.getDecoder().decode(value)))));
        return acts;
    }

    public static int homeShard(Placement placement) {
        return placement.shards(ShardKinds.LEDGER).get(Finance.HOME).id();
    }
}
