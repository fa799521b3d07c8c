package pay.tessaly.load.traffic;

import static pay.tessaly.load.history.RunClock.NEVER;

import pay.tessaly.http.Response;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.plan.Capture;

/** A worker's warehouse: it captures or cancels manual checkouts. */
final class Shipments {
    private static final long RESEND_MS = 2000;
    private static final byte[] NO_BODY = {};

    private final Stage stage;
    private final History history;
    private final Client client;
    private final Checkouts checkouts;
    private final Witness witness;

    Shipments(Stage stage, Client client, Checkouts checkouts, Witness witness) {
        this.stage = stage;
        this.client = client;
        this.checkouts = checkouts;
        this.witness = witness;
        history = stage.history();
    }

    void release(int checkout) {
        client.write(new Release(checkout));
    }

    private final class Release implements Client.Write {
        private final int checkout;
        private final boolean ships;
        private Sightings.Question question;

        Release(int checkout) {
            this.checkout = checkout;
            ships = stage.plan().capture(checkout) == Capture.SHIPPED;
            question = history.checkouts().ask(checkout, 0);
        }

        @Override
        public String method() {
            return "POST";
        }

        @Override
        public String target() {
            return checkouts.path(checkout) + (ships ? "/capture" : "/cancel");
        }

        @Override
        public byte[] body() {
            return NO_BODY;
        }

        @Override
        public void sending() {
            question = history.checkouts().ask(checkout, stage.nowUs());
        }

        @Override
        public void answered(Response response, boolean isLast) {
            if (Connections.isRefused(response)) {
                // A hold whose release is in doubt could be neither required to finish nor to stay open.
                if (isLast && history.releases().sentUs(checkout) != NEVER && !stage.isPastHope()) {
                    client.later(RESEND_MS, () -> client.write(this));
                }
                return;
            }
            history.releases().maySave(checkout, question.sentUs());
            if (Connections.isSaved(response)) {
                history.releases().saved(checkout, stage.nowUs());
                witness.record(question, response, true);
                if (history.isFollowed(checkout)) {
                    witness.follow(checkout, () -> {});
                }
            } else if (ships && response.status() == 409) {
                witness.read(checkout, Client.ANY_NODE, 0, this::expectUndone);
            } else {
                client.expectNoOther("POST " + target(), response);
            }
        }

        private void expectUndone(boolean wasRead) {
            Status status = history.checkouts().status(checkout);
            if (wasRead && status != Status.COMPENSATING && status != Status.COMPENSATED) {
                history.checkouts()
                        .broken(Promise.PROTOCOL, checkout, "had its capture answered 409, and is " + status);
            }
        }
    }
}
