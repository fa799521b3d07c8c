package pay.tessaly.cli.adapter;

import static pay.tessaly.cli.adapter.Adapter.nowMs;
import static pay.tessaly.cli.adapter.Adapter.sleepUntil;
import static pay.tessaly.cli.adapter.Sandbox.AMOUNT;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import pay.tessaly.engine.gateway.GatewayProfile;
import pay.tessaly.http.Response;
import tools.jackson.databind.JsonNode;

/**
 * The promises of a profile. Each look-up leaves after the moment from which a node would take its answer for proof, so
 * a slow machine or network can hide a breach but never make one up.
 *
 * @param samples how many operations each check makes
 * @param watchMs how long a key is kept waiting, and an absent operation watched
 */
record ProfileChecks(Adapter adapter, Sandbox sandbox, int samples, long watchMs, long keyTtlMs) {
    private static final Finding UNBOUNDED = Finding.untested("the profile doesn't promise it");

    private record Attempt(Order capture, JsonNode hold, long sentMs, Response answer) {}

    Finding searchLag() {
        if (!profile().promisesBounds()) {
            return UNBOUNDED;
        }
        Supplier<Order> orders = sandbox.ordersInTurn(adapter);
        Parallel.times(count(), () -> {
            Order order = orders.get();
            JsonNode made = adapter.make(order);
            sleepUntil(nowMs() + profile().searchLagMs());
            Breach.unless(
                    !adapter.search(order).isEmpty(),
                    () -> "the search missed %s after %d ms"
                            .formatted(made.path("id"), profile().searchLagMs()));
            return made;
        });
        return Finding.passed(
                "%d operations showed within %d ms".formatted(count(), profile().searchLagMs()));
    }

    Finding listsCaptures() {
        if (profile().canCaptureTwice()) {
            return Finding.limited(
                    "it lists no captures and closes no keys, so a capture whose outcome is unknown may need an operator");
        }
        if (!profile().listsCaptures()) {
            return UNBOUNDED;
        }
        Parallel.times(samples, () -> {
            JsonNode hold = hold();
            Order order = sandbox.capture(hold, AMOUNT);
            Breach.unless(adapter.listed(order, hold).isEmpty(), () -> "a capture was listed before it was sent");
            JsonNode made = adapter.make(order);
            Breach.unless(
                    !adapter.listed(order, hold).isEmpty(),
                    () -> "%s didn't list its capture %s".formatted(hold.path("id"), made.path("id")));
            return made;
        });
        return Finding.passed(samples + " captures were listed at once");
    }

    /** A key that stored an error is checked too, since a replay after that must not run as new either. */
    Finding keyTtl() {
        long ageMs = Math.min(watchMs, keyTtlMs / 2);
        Supplier<Order> orders = sandbox.ordersInTurn(adapter);
        Parallel.times(count(), () -> {
            Order order = orders.get();
            long firstUsedMs = nowMs();
            Response first = adapter.send(order);
            sleepUntil(firstUsedMs + ageMs);
            Response again = adapter.send(order);
            Breach.unless(
                    madeBy(order, first).equals(madeBy(order, again)) || nowMs() - firstUsedMs >= keyTtlMs,
                    () -> "a key gave %s, and %d ms later %s"
                            .formatted(madeBy(order, first), nowMs() - firstUsedMs, madeBy(order, again)));
            return again;
        });
        return Finding.passed("%d keys were kept for %d ms, of %d".formatted(count(), ageMs, keyTtlMs));
    }

    /** Enough for each of the calls. */
    private int count() {
        return Math.max(samples, Sandbox.CALLS);
    }

    private static String madeBy(Order order, Response answer) {
        return Adapter.isStoredError(answer)
                ? "internal_error"
                : Adapter.operationIn(answer, order).path("id").asString();
    }

    Finding heldUp() {
        return count("unanswered requests made nothing after their time", () -> {
            Attempt attempt = attempt();
            int status = attempt.answer.status();
            if (status != 0 && (status < 500 || status == 503 || Adapter.isStoredError(attempt.answer))) {
                return false;
            }
            expectNoneAfter(attempt.sentMs + profile().inFlightMs(), attempt, "got no answer");
            return true;
        });
    }

    Finding storedErrors() {
        return count("stored errors made nothing later", () -> {
            Attempt attempt = attempt();
            if (!Adapter.isStoredError(attempt.answer)) {
                return false;
            }
            expectNoneAfter(nowMs(), attempt, "stored an error");
            return true;
        });
    }

    /** @param probe returns whether it met the fault that it is about */
    private Finding count(String what, Supplier<Boolean> probe) {
        if (!profile().promisesBounds()) {
            return UNBOUNDED;
        }
        int met = Collections.frequency(Parallel.times(samples, probe), true);
        return met == 0
                ? Finding.untested(
                        "none of %d requests met this fault; make some fail, and run it again".formatted(samples))
                : Finding.passed(met + " " + what);
    }

    /** One copy of a capture, and no more. */
    private Attempt attempt() {
        JsonNode hold = hold();
        Order capture = sandbox.capture(hold, AMOUNT);
        return new Attempt(capture, hold, nowMs(), adapter.sendOnce(capture));
    }

    private void expectNoneAfter(long lastChanceMs, Attempt attempt, String what) {
        sleepUntil(lastChanceMs + (profile().listsCaptures() ? 0 : profile().searchLagMs()));
        if (lookUp(attempt).isEmpty()) {
            Adapter.within(watchMs, () -> lookUp(attempt)).ifPresent(late -> {
                throw new Breach(
                        "a capture %s and was absent when a node would give it up, but turned up as %s after %d ms"
                                .formatted(what, late.path("id"), nowMs() - attempt.sentMs));
            });
        }
    }

    private Optional<JsonNode> lookUp(Attempt attempt) {
        List<JsonNode> found = profile().listsCaptures()
                ? adapter.listed(attempt.capture, attempt.hold)
                : adapter.search(attempt.capture);
        return found.stream().findFirst();
    }

    private JsonNode hold() {
        return sandbox.hold(adapter);
    }

    private GatewayProfile profile() {
        return adapter.profile();
    }
}
