package pay.tessaly.engine.connector;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;

/** One piece of a {@link Connector}'s work. It may take several requests, which share one deadline. */
public final class Errand {
    /** Each stands for a status of the gateway protocol. */
    public enum Failure {
        /** Anything may have happened, or may still. */
        UNKNOWN(502),
        /** The provider's rate limit refused it, and it moved no money. */
        THROTTLED(429),
        /** The provider didn't get it, so it moved no money. */
        NOT_SENT(0),
        /** Another request has the key or the object. */
        BUSY(409),
        KEY_REFUSED(401),
        /** It moved no money, but another copy may. */
        REJECTED(400),
        NO_SUCH_OPERATION(404),
        /** The call gets only an error from now on, and the provider or a person may still complete its operation. */
        KEY_SPOILED(500),
        /** The same, and the provider has said that this very key had stored the error before. */
        ERROR_REPLAYED(500);

        final int status;

        Failure(int status) {
            this.status = status;
        }
    }

    private final Loop loop;
    private final HttpGateway.Endpoint provider;
    private final ProviderClock clock;
    private final String secret;
    private final long deadlineMs;
    private final Consumer<Failure> failed;

    public Errand(
            Loop loop,
            HttpGateway.Endpoint provider,
            ProviderClock clock,
            String secret,
            long timeoutMs,
            Consumer<Failure> failed) {
        this.loop = loop;
        this.provider = provider;
        this.clock = clock;
        this.secret = secret;
        this.failed = failed;
        deadlineMs = loop.nowMs() + timeoutMs;
    }

    /** The account's API key. */
    public String secret() {
        return secret;
    }

    public RandomGenerator random() {
        return loop.random();
    }

    /** By the provider's clock. */
    public long nowMs() {
        return clock.at(loop.nowMs());
    }

    /** Takes an answer. */
    @FunctionalInterface
    public interface Reader {
        /** @param believeDate is to be run first if the answer is the provider's own. A proxy's error has the proxy's date */
        void accept(Response answer, Runnable believeDate);
    }

    public void send(Request request, Reader then) {
        long askedMs = loop.nowMs();
        if (askedMs >= deadlineMs) {
            fail(Failure.UNKNOWN);
            return;
        }
        provider.send(
                request,
                deadlineMs - askedMs,
                answer -> then.accept(answer, () -> clock.hear(answer, askedMs, loop.nowMs())));
    }

    /** Returns false, and never runs the task, if the deadline would pass first. */
    public boolean after(long pauseMs, Runnable task) {
        boolean hasTime = loop.nowMs() + pauseMs < deadlineMs;
        if (hasTime) {
            loop.schedule(pauseMs, task);
        }
        return hasTime;
    }

    public void fail(Failure why) {
        failed.accept(why);
    }

    /** The same work, with another ending for a failure. */
    public Errand failingTo(Consumer<Failure> other) {
        return new Errand(loop, provider, clock, secret, deadlineMs - loop.nowMs(), other);
    }
}
