package pay.tessaly.engine.leader;

import java.util.List;
import java.util.stream.Stream;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.ShardAdmission;
import pay.tessaly.engine.gateway.CallDispatcher;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;

/** A run goes at the pace of the slowest gateway that it may draw on now. */
record AdmittedRuns(ShardContext context, LedgerScreen screen, ShardAdmission admission, CallDispatcher dispatcher)
        implements RunGate {
    @Override
    public GatewaySet shut(GatewayNumber named) {
        long nowMs = context.reactor().loop().nowMs();
        GatewaySet down = payers(named)
                .filter(place -> !context.gateways().at(place).health().takesPayouts(nowMs))
                .reduce(GatewaySet.NONE, GatewaySet::with, GatewaySet::with);
        return payers(named).allMatch(down::has) ? GatewaySet.NONE : down;
    }

    @Override
    public int take(GatewayNumber named, GatewaySet shut, int wanted) {
        List<GatewayBudget> budgets = payers(named)
                .filter(place -> !shut.has(place))
                .map(place -> context.gateways().at(place).budget())
                .toList();
        return budgets.isEmpty() ? 0 : admission.takeSpareForRun(budgets, screen.pauseOf("") == null ? wanted : 0);
    }

    @Override
    public int awaitingOperator() {
        return dispatcher.runPayoutsAwaitingOperator();
    }

    private Stream<Integer> payers(GatewayNumber named) {
        return context.gateways().roster().payers(named).stream().map(GatewayEntry::place);
    }
}
