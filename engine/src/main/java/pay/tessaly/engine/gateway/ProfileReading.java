package pay.tessaly.engine.gateway;

import java.util.function.Consumer;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.http.Response;

/** What came of asking a gateway for its profile. */
public sealed interface ProfileReading {
    /** An operator waits for this. */
    long PATIENCE_MS = 3000;

    record Served(StatedProfile profile) implements ProfileReading {}

    /** @param why what it answered instead */
    record Missing(String why) implements ProfileReading {
        /** Says what is wrong and what to do, after the gateway's address. */
        public String advice() {
            return "serves no profile (%s), so it gets no payment; have its adapter serve GET %s, as docs/guides/adapters.md says"
                    .formatted(why, StatedProfile.PATH);
        }
    }

    enum None implements ProfileReading {
        KEY_REFUSED,
        /** It says nothing of the gateway but that it is down or busy. */
        OUTAGE
    }

    static ProfileReading of(Response answer) {
        return switch (answer.status()) {
            case 200 -> parse(answer.body());
            case 401 -> None.KEY_REFUSED;
            case 400, 403, 404, 405, 422, 501 -> new Missing("it answers " + answer.status());
            default -> None.OUTAGE;
        };
    }

    private static ProfileReading parse(byte[] body) {
        try {
            return new Served(StatedProfile.parse(body));
        } catch (IllegalArgumentException wrong) {
            return new Missing("its answer is wrong: " + wrong.getMessage());
        }
    }

    /** Asks a gateway just as it is given, which needn't be in the roster. */
    static void take(Reactor reactor, GatewayLinks links, GatewayEntry entry, Consumer<ProfileReading> then) {
        HttpGateway.Endpoint client = links.to(entry, reactor);
        client.send(StatedProfile.request(links.flags().key()), PATIENCE_MS, answer -> {
            client.close();
            then.accept(of(answer));
        });
    }
}
