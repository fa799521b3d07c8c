package pay.tessaly.api.gateways;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import pay.tessaly.api.DirectoryWrites;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Problem;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.FinanceQuery;
import pay.tessaly.money.finance.Schedule;

/**
 * Shuts a gateway to new work, and then makes sure that it has none. Until that is sure, a setting has the state to go back
 * to. Any other change of the gateway removes that setting, so going back undoes nothing that was confirmed.
 */
record Retirement(Exchange exchange, int place) {
    /** How that setting and the gateways' own start. */
    static final String WITH_GATEWAYS = "gateway";

    private static Setting<GatewayEntry.State> stateBefore(int place) {
        return Setting.of("gateway-retiring/" + place, GatewayEntry.State::valueOf, GatewayEntry.State::name);
    }

    /** A request that ended as unknown may have left one half done. */
    static boolean isDue(Placement placement, GatewayEntry before, GatewayEntry after) {
        return after.isRetired()
                && (!before.isRetired() || stateBefore(before.place()).isSetIn(placement));
    }

    /**
     * What any change of a gateway must save beside it.
     *
     * @param isIdle whether the change follows {@link #run}
     */
    static Map<String, String> ending(Placement placement, GatewayEntry before, GatewayEntry after, boolean isIdle) {
        if (isIdle && !before.isRetired()) {
            throw new Problem(409, "gateway_in_use", "another call has changed the gateway's state meanwhile");
        }
        if (!isIdle && isDue(placement, before, after)) {
            throw Problem.unavailable("the gateway has changed meanwhile; send the request again");
        }
        return stateBefore(before.place()).removal();
    }

    void run(GatewayEntry.State state, Runnable ifIdle) {
        findWork(
                () -> new DirectoryWrites(exchange)
                        .step(GatewayEntry.PREFIX)
                        .revise(
                                WITH_GATEWAYS,
                                placement -> shut(placement, state),
                                () -> exchange.onceSpread(() -> findWork(ifIdle, this::goBack))),
                refusal -> {
                    if (stateBefore(place).isSetIn(exchange.placement())) {
                        goBack(refusal);
                    } else {
                        throw refusal;
                    }
                });
    }

    private Map<String, String> shut(Placement placement, GatewayEntry.State state) {
        GatewayEntry entry = entryIn(placement);
        if (entry.isRetired()) {
            return Map.of();
        }
        Map<String, String> changes = new TreeMap<>(entry.in(state).asSetting());
        changes.putAll(stateBefore(place).to(entry.state()));
        return changes;
    }

    private void goBack(Problem refusal) {
        DirectoryWrites.unaudited(exchange).step("back").revise(WITH_GATEWAYS, this::reopened, () -> {
            throw refusal;
        });
    }

    private Map<String, String> reopened(Placement placement) {
        GatewayEntry.State before = stateBefore(place).findIn(placement).orElse(null);
        Map<String, String> changes = new TreeMap<>(stateBefore(place).removal());
        if (before != null && entryIn(placement).isRetired()) {
            changes.putAll(entryIn(placement).in(before).asSetting());
        }
        return changes;
    }

    private GatewayEntry entryIn(Placement placement) {
        return GatewayRoster.of(placement).all().get(place);
    }

    private void findWork(Runnable ifNone, Consumer<Problem> ifFound) {
        Shard home = exchange.placement().shards(ShardKinds.LEDGER).get(Finance.HOME);
        exchange.read(home, new Query.OfFinance(FinanceQuery.Subject.SCHEDULES.of("")), answer -> {
            for (Schedule schedule : answer.list(Schedule::read)) {
                if (schedule.plan()
                        .terms()
                        .gateway()
                        .equals(entryIn(exchange.placement()).number())) {
                    ifFound.accept(inUse("the payout schedule " + schedule.id()
                            + " names this gateway; stop it, and add one that doesn't"));
                    return;
                }
            }
            OpenWork.find(
                    exchange,
                    place,
                    ifNone,
                    saga -> ifFound.accept(inUse("the payment " + saga
                            + " is still open at this gateway; let it drain, and then retire it")));
        });
    }

    private static Problem inUse(String detail) {
        return new Problem(409, "gateway_in_use", detail);
    }
}
