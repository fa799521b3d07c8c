package pay.tessaly.engine.leader;

import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;

/** What each payout of a run passes before it starts: the pause, its gateway's health and budget, and the shard's own room. */
public interface RunGate {
    /**
     * Those of a run's gateways that are down while another is up. If all are down, their budgets set the pace.
     *
     * @param named the one that the run asks for, if any
     */
    GatewaySet shut(GatewayNumber named);

    /** How many of these payouts may start now, at the gateways that aren't shut. It counts on them. */
    int take(GatewayNumber named, GatewaySet shut, int wanted);

    /** How many of the runs' payouts only an operator can end. That may take days, so they don't count as under way. */
    int awaitingOperator();
}
