package pay.tessaly.load.traffic;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import pay.tessaly.load.plan.MarketOrder;

/** A worker's marketplace orders. */
final class Marketplace {
    private static final int MAX_OPEN_READS = 256;
    private static final long SWEEP_PAUSE_MS = 5;

    private final Stage stage;
    private final Client client;
    private final Connections gateways;
    private final RiskySellers riskySellers;
    private final ArrayDeque<Fulfilment> orders = new ArrayDeque<>();

    Marketplace(Stage stage, Client client, Connections gateways) {
        this.stage = stage;
        this.client = client;
        this.gateways = gateways;
        riskySellers = new RiskySellers(stage, client);
    }

    /** Places the order that goes with this checkout, if it has one. */
    void keepPace(int arrival) {
        riskySellers.keepPace(arrival);
        MarketOrder order = stage.plan().marketOrder(arrival);
        if (order != null) {
            orders.add(new Fulfilment(
                    stage, client, this::postToGateways, stage.history().add(order)));
            orders.getLast().place();
        }
    }

    /** Only one of them has the challenge. The host that the cluster names is never called. */
    private void postToGateways(String path) {
        for (int gateway = 0; gateway < stage.gateways().count(); gateway++) {
            gateways.write(gateway, "POST", path, null, new byte[0], _ -> {});
        }
    }

    /** Reads every order again, while the worker does nothing else. */
    CompletableFuture<Void> sweep() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        int givenUp = client.givenUp();
        riskySellers.revokeKey();
        client.later(0, () -> readOn(givenUp, done));
        return done;
    }

    private void readOn(int givenUpBefore, CompletableFuture<Void> done) {
        // The run has failed by then, and each further batch of reads would wait as long.
        if (client.givenUp() > givenUpBefore && !orders.isEmpty()) {
            stage.history()
                    .findings()
                    .gap("no node answered for some marketplace orders at the end, so the rest were not read again");
            orders.clear();
        }
        while (!orders.isEmpty() && client.unfinished() < MAX_OPEN_READS) {
            orders.remove().readAgain();
        }
        // This step is itself one of the client's.
        if (orders.isEmpty() && client.unfinished() <= 1) {
            done.complete(null);
        } else {
            client.later(SWEEP_PAUSE_MS, () -> readOn(givenUpBefore, done));
        }
    }
}
