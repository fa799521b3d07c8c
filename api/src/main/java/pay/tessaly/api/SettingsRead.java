package pay.tessaly.api;

import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Reactor;

/** The handler of a read that answers from the node's settings. It waits until no restore from the archive could take those back. */
public record SettingsRead(Consumer<Exchange> handler) implements Consumer<Exchange> {
    private static final long POLL_MS = 20;
    private static final int MAX_POLLS = 100;

    @Override
    public void accept(Exchange exchange) {
        await(exchange, MAX_POLLS);
    }

    private void await(Exchange exchange, int pollsLeft) {
        Reactor reactor = exchange.reactor();
        if (reactor.view()
                .archivedSettings()
                .mayShow(exchange.placement(), reactor.loop().nowMs())) {
            handler.accept(exchange);
        } else if (pollsLeft == 0) {
            throw Problem.unavailable(
                    "the archive's store is slow or down, and may lack the latest settings; `tpay archive status` says more");
        } else {
            reactor.loop().schedule(POLL_MS, () -> exchange.run(() -> await(exchange, pollsLeft - 1)));
        }
    }
}
