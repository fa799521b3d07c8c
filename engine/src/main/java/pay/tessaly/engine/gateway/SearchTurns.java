package pay.tessaly.engine.gateway;

import java.util.HashMap;
import java.util.Map;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.admission.Priority;

/**
 * Paces one shard's searches for spare holds, which go in passes. They use what a gateway's rate has to spare. If that is too little,
 * a few wait for their turns among the polls, so that they neither starve nor take what payments need.
 */
final class SearchTurns {
    private static final class AtGateway {
        int askedInPass;
        boolean wasShort;
        int queued;
        int granted;
    }

    private final CallDispatcher dispatcher;
    private final Map<Integer, AtGateway> byPlace = new HashMap<>();

    SearchTurns(CallDispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    boolean hasRoom(int place) {
        AtGateway turns = at(place);
        boolean hasRoom = turns.granted > 0 || turns.askedInPass < budget(place).sparePollsPerS();
        turns.wasShort |= !hasRoom;
        return hasRoom;
    }

    /** A search is paid for when it ends, so its turn's token goes back. */
    void asked(int place) {
        AtGateway turns = at(place);
        turns.askedInPass++;
        if (turns.granted > 0) {
            turns.granted--;
            budget(place).spend(Priority.POLL, -1);
        }
    }

    /** @param wanted how many turns the next pass should have at a gateway with none to spare */
    void endPass(int wanted) {
        byPlace.forEach((place, turns) -> {
            for (int more = turns.wasShort ? wanted - turns.queued - turns.granted : 0; more > 0; more--) {
                turns.queued++;
                budget(place).enqueue(Priority.POLL, false, dispatcher.loop(), () -> {
                    turns.queued--;
                    turns.granted++;
                });
            }
            turns.askedInPass = 0;
            turns.wasShort = false;
        });
    }

    private AtGateway at(int place) {
        return byPlace.computeIfAbsent(place, _ -> new AtGateway());
    }

    private GatewayBudget budget(int place) {
        return dispatcher.gateways().at(place).budget();
    }
}
