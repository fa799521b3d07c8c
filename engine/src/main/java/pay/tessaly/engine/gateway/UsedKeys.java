package pay.tessaly.engine.gateway;

import java.util.stream.Stream;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.SettingFamily;
import pay.tessaly.cluster.placement.StandbySetting;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.secret.Seal;

/**
 * The keys with which nodes have called each gateway, sealed in the settings. A gateway refuses a mistyped key just as it does a revoked one,
 * so a restored cluster tries these too. Since V0_6.
 */
public final class UsedKeys {

    private final Reactor reactor;
    private final GatewayLinks links;

    UsedKeys(Reactor reactor, GatewayLinks links) {
        this.reactor = reactor;
        this.links = links;
    }

    void note(GatewayEntry gateway) {
        Placement placement = reactor.view().newest();
        String key = placement.featureLevel().atLeast(FeatureLevel.V0_6) && !StandbySetting.isOn(placement)
                ? links.keyOf(gateway)
                : null;
        if (key != null) {
            Setting<Long> used = firstUsers(gateway).at(links.seal().closeAlike(key));
            if (!used.isSetIn(placement) && GatewayWatch.offers(reactor)) {
                GatewayWatch.revise(reactor, placement, used.name(), used.to(placement.clusterId()));
            }
        }
    }

    /** Those of the clusters that this one was restored from, unless they had another cluster secret. */
    public static Stream<String> ofLostClusters(Placement placement, GatewayEntry gateway, Seal seal) {
        return firstUsers(gateway).allIn(placement).entrySet().stream()
                .filter(used -> used.getValue() != placement.clusterId())
                .flatMap(used -> Stream.ofNullable(seal.open(used.getKey())));
    }

    /** For each sealed key, the id of the first cluster that used it. */
    private static SettingFamily<Long> firstUsers(GatewayEntry gateway) {
        return SettingFamily.ofNumbers("used-key/" + gateway.place() + '/');
    }
}
