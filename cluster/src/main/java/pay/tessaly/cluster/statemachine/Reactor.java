package pay.tessaly.cluster.statemachine;

import java.util.concurrent.Executor;
import pay.tessaly.cluster.host.Bulkhead;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.route.MessageBatcher;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.View;

/**
 * One of a node's event loops, with its own way to other nodes. Code on one reactor shares only the view with others.
 *
 * @param background a thread of low priority, for its computing that no shopper waits for
 */
public record Reactor(
        int index, Loop loop, MessageBatcher messageBatcher, Router router, View view, Executor background) {
    public Bulkhead bulkhead() {
        return router.bulkhead();
    }

    /** The same reactor, for a leader's work: its tasks and timers run inside the bulkhead. */
    public Reactor forLeaders() {
        return new Reactor(index, bulkhead().loop(), messageBatcher, router, view, background);
    }
}
