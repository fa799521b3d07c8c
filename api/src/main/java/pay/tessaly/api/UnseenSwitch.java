package pay.tessaly.api;

import pay.tessaly.cluster.placement.ArchiveMove;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.http.Response;

/** Holds successes back while a restore could lose what they show, and still pass for complete. Only the cluster's own upkeep is answered then. */
final class UnseenSwitch {
    private static final long POLL_MS = 50;
    private static final int MAX_POLLS = 60;

    private UnseenSwitch() {}

    static boolean holdsBack(Reactor reactor, Route route, Response response) {
        return reactor.view().hasPlacement()
                && ArchiveMove.isSwitchUnseen(reactor.view().newest())
                && response.status() < 300
                && route.access() != Route.Access.OPEN
                && !route.has(Route.Trait.NEEDS_NO_DIRECTORY)
                && !route.path().startsWith("/v1/cluster");
    }

    /** A store that is well learns of the switch within this wait. */
    static void await(Exchange exchange, Response response) {
        await(exchange, response, MAX_POLLS);
    }

    private static void await(Exchange exchange, Response response, int pollsLeft) {
        exchange.reactor()
                .loop()
                .schedule(
                        POLL_MS,
                        () -> exchange.run(() -> {
                            if (!ArchiveMove.isSwitchUnseen(
                                    exchange.reactor().view().newest())) {
                                exchange.respond(response);
                            } else if (pollsLeft > 0) {
                                await(exchange, response, pollsLeft - 1);
                            } else {
                                if (!exchange.isRead()) {
                                    exchange.noteEffect();
                                }
                                throw Problem.unavailable(
                                        "the archive's store still passes for complete, so nothing is confirmed until it is back, a new archive is on, or a new sale shows in the settlement feed");
                            }
                        }));
    }
}
