package pay.tessaly.load.traffic;

import static pay.tessaly.load.history.RunClock.NEVER;

import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.Promise;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Sightings.Question;
import pay.tessaly.load.history.Status;

/** Submits and reads one kind of resource, and puts every answer into the history. */
final class Witness {
    /** Short enough that a follower soon leaves a frozen node. */
    private static final int WAIT_S = 5;

    private static final long REREAD_MS = 200;
    private static final long REREAD_IN_DOUBT_MS = 1000;

    /** Told of every attempt at a submit. */
    interface SubmitListener {
        void answered(Response response, boolean isLast);

        default @Nullable String traceParent() {
            return null;
        }
    }

    private final Stage stage;
    private final Client client;
    private final Resources resources;
    private final Sightings sightings;
    private final Timestamps timestamps;

    Witness(Stage stage, Client client, Resources resources) {
        this.stage = stage;
        this.client = client;
        this.resources = resources;
        sightings = resources.sightings();
        timestamps = new Timestamps(stage.clock());
    }

    void submit(int number, SubmitListener listener) {
        client.write(new Submit(number, listener));
    }

    private final class Submit implements Client.Write {
        private final int number;
        private final SubmitListener listener;
        private Question question;

        Submit(int number, SubmitListener listener) {
            this.number = number;
            this.listener = listener;
            question = sightings.ask(number, 0);
        }

        @Override
        public String target() {
            return resources.path(number);
        }

        @Override
        public @Nullable String traceParent() {
            return listener.traceParent();
        }

        @Override
        public byte[] body() {
            return resources.body(number);
        }

        @Override
        public void sending() {
            question = sightings.ask(number, stage.nowUs());
        }

        @Override
        public void answered(Response response, boolean isLast) {
            if (!Connections.isRefused(response)) {
                sightings.maySave(question);
            }
            if (Connections.isSaved(response)) {
                record(question, response, true);
            } else if (!Connections.isRefused(response)) {
                client.expectNoOther("PUT " + target(), response);
            }
            listener.answered(response, isLast);
        }
    }

    /** Reads once, and says whether the node answered with the resource or a 404. */
    void read(int number, int node, int waitS, BooleanConsumer then) {
        read(number, node, waitS, null, then);
    }

    private void read(int number, int node, int waitS, @Nullable String traceParent, BooleanConsumer then) {
        Question question = sightings.ask(number, stage.nowUs());
        String target = waitS == 0 ? resources.path(number) : resources.path(number) + "?wait=" + waitS;
        client.get(node, target, traceParent, Connections.SILENCE_MS + waitS * 1000L, response -> {
            switch (response.status()) {
                case 200 -> record(question, response, false);
                case 404 -> sightings.notFound(question);
                default -> client.expectNoOther("GET " + target, response);
            }
            then.accept(response.status() == 200 || response.status() == 404);
        });
    }

    /** Whether it is under way, isn't final yet, and still has time to be. */
    boolean isAwaited(int number) {
        long startedUs = resources.startedUs(number);
        return startedUs <= stage.nowUs()
                && !sightings.status(number).isFinal()
                && stage.nowUs() <= stage.workload().pass().dueUs(startedUs);
    }

    /**
     * Follows a resource whose submits are over. If they ended in doubt, a 404 proves nothing, since a frozen node may
     * still hold a copy. So it is looked for as long as arrivals last, and the final sweep takes over from there.
     */
    void followSubmitted(int number) {
        boolean inDoubt = sightings.status(number) == Status.UNSEEN && sightings.firstUnrefusedUs(number) != NEVER;
        if (inDoubt && stage.nowUs() < stage.workload().durationUs()) {
            read(number, Client.ANY_NODE, 0, _ -> client.later(REREAD_IN_DOUBT_MS, () -> followSubmitted(number)));
        } else {
            follow(number, () -> {});
        }
    }

    /** Waits at the nodes until the resource is final or overdue. */
    void follow(int number, Runnable then) {
        follow(number, null, then);
    }

    void follow(int number, @Nullable String traceParent, Runnable then) {
        if (!isAwaited(number)) {
            then.run();
            return;
        }
        long sentUs = stage.nowUs();
        read(number, Client.ANY_NODE, WAIT_S, traceParent, _ -> {
            boolean cutShort = isAwaited(number) && stage.nowUs() - sentUs < REREAD_MS * 1000;
            if (cutShort) {
                client.later(REREAD_MS, () -> follow(number, traceParent, then));
            } else {
                follow(number, traceParent, then);
            }
        });
    }

    void record(Question question, Response response, boolean isWrite) {
        int number = question.number();
        long nowUs = stage.nowUs();
        Shown shown;
        try {
            shown = Shown.parse(response.body(), timestamps);
        } catch (RuntimeException e) {
            sightings.broken(
                    Promise.PROTOCOL, number, "had a bad answer (" + e.getMessage() + "): " + Client.quote(response));
            return;
        }
        boolean isFinal = shown.answer().status().isFinal();
        if (!resources.matches(number, shown) || (isWrite && isFinal != (response.status() == 200))) {
            sightings.broken(
                    Promise.PROTOCOL, number, "had an answer that doesn't fit the request: " + Client.quote(response));
        }
        boolean wasFinal = sightings.status(number).isFinal();
        sightings.shown(question, shown.answer(), nowUs);
        if (isFinal && !wasFinal) {
            resources.finished(number, shown, nowUs);
        }
    }
}
