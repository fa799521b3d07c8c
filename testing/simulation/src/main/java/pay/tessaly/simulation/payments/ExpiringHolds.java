package pay.tessaly.simulation.payments;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.fault.Upgrade;
import pay.tessaly.simulation.record.Resource;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Two days' holds, enough to fill pages of the deadline index. The first day's end while nodes fail and clients capture
 * and cancel some of them; the second day's must stay. The nodes are off in between, which makes a week cheap to simulate.
 */
public final class ExpiringHolds implements Scenario {
    private static final long DAY_MS = 86_400_000;

    /** More than any node's clock is wrong by. */
    private static final long SKEW_MS = 3_600_000;

    private static final String ORDER = """
            {"shopper": "u1", "currency": "USD", "payment_method": "tok_ok", "capture": "manual",
             "legs": [{"seller": "s1", "amount": 100}]}""";

    private static final class Hold {
        final String id;
        long expiresMs;
        boolean mayBeCaptured;
        boolean mayBeCanceled;

        Hold(String id) {
            this.id = id;
        }

        String path() {
            return "/v1/checkouts/" + id;
        }
    }

    private final World world;
    private final Timeline time;
    private final List<Hold> older;
    private final List<Hold> newer;
    private int unanswered;
    private long stillHeld = Long.MAX_VALUE;

    /** It lets the week pass, so it must be made before the run's other scenarios. */
    public ExpiringHolds(World world) {
        this.world = world;
        time = world.time();
        older = place("a", (int) time.between(1050, 1400));
        for (Hold hold : older) {
            if (time.chance(0.2)) {
                release(hold, "?wait=5");
            }
        }
        awaitAnswers();
        switchOffUntil(wallMs() + DAY_MS);
        newer = place("b", (int) time.between(100, 1100));
        Upgrade.inTurns(world, this::awaitReady);
        expectParked(newer.size()
                + older.stream()
                        .filter(hold -> !hold.mayBeCaptured && !hold.mayBeCanceled)
                        .count());
        // Voids back up at first, so that captures meet holds that have ended but aren't voided yet.
        world.gateway().intercept(request -> request.target().equals("/v1/voids") ? Response.NO_ANSWER : null);
        switchOffUntil(older.getFirst().expiresMs + (time.chance(0.5) ? -4000 : 2 * SKEW_MS));
        time.afterMs(time.between(1000, 4000), () -> world.gateway().intercept(_ -> null));
        time.repeat(50, world::isFaulty, () -> release(time.any(older), ""));
        for (int racing = 0; racing < 50; racing++) {
            release(time.any(older), "");
        }
    }

    private long wallMs() {
        return Timeline.EPOCH_MS + time.nowMs();
    }

    private List<Hold> place(String prefix, int count) {
        List<Hold> holds = new ArrayList<>();
        for (int number = 0; number < count; number++) {
            Hold hold = new Hold(prefix + number);
            holds.add(hold);
            unanswered++;
            world.client().insist("PUT", hold.path() + "?wait=5&until=authorized", ORDER, reply -> {
                unanswered--;
                hold.expiresMs = Instant.parse(reply.text("hold_expires_at")).toEpochMilli();
                Violation.unless(
                        hold.expiresMs - Instant.parse(reply.text("created_at")).toEpochMilli() == 7 * DAY_MS,
                        "a hold doesn't last a week: %s",
                        reply);
            });
            time.passMs(time.random().nextLong(4));
        }
        awaitAnswers();
        return holds;
    }

    private void release(Hold hold, String query) {
        boolean captures = time.chance(0.6);
        hold.mayBeCaptured |= captures && wallMs() < hold.expiresMs + SKEW_MS;
        hold.mayBeCanceled |= !captures;
        unanswered++;
        world.client().insist("POST", hold.path() + (captures ? "/capture" : "/cancel") + query, "", _ -> unanswered--);
    }

    private void awaitAnswers() {
        Violation.unless(time.passUntil(() -> unanswered == 0, 60_000), "calls about holds got no answer: %s", world);
    }

    private void switchOffUntil(long untilMs) {
        world.machines().forEach(Machine::kill);
        time.passMs(untilMs - wallMs());
        world.machines().forEach(Machine::start);
        awaitReady();
    }

    private void awaitReady() {
        Violation.unless(time.passUntil(world::isReady, 60_000), "the cluster didn't come back: %s", world);
    }

    private void expectParked(long expected) {
        for (int second = 0; second < 30; second++) {
            if (gauge("parked_holds") == expected && gauge("open_checkouts") == 0) {
                return;
            }
            time.passMs(1000);
        }
        throw new Violation(
                "of %d idle holds, %d are parked and %d in memory"
                        .formatted(expected, gauge("parked_holds"), gauge("open_checkouts")),
                null);
    }

    private long gauge(String name) {
        List<Reply> pages = new ArrayList<>();
        world.machines().forEach(machine -> world.client().call(machine, "GET", "/metrics", "", pages::add));
        time.passUntil(() -> pages.size() == world.machines().size(), 60_000);
        return pages.stream()
                .flatMap(page -> page.body().asString("").lines())
                .filter(line -> line.startsWith("tpay_" + name + ' '))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    @Override
    public void heal() {
        time.repeat(1000, () -> stillHeld > 0, () -> {
            Map<String, List<OperationRecord>> done = successes();
            stillHeld = older.stream()
                    .filter(hold -> done.getOrDefault(hold.id, List.of()).size() < 2)
                    .count();
        });
    }

    private Map<String, List<OperationRecord>> successes() {
        return world.gateway().operations().stream()
                .filter(operation -> operation.status() == OperationStatus.SUCCEEDED)
                .collect(Collectors.groupingBy(operation -> String.valueOf(operation.checkout())));
    }

    @Override
    public String unfinished() {
        return stillHeld == 0 && unanswered == 0 ? "" : stillHeld + " holds that have ended are still open";
    }

    @Override
    public void inspect() {
        awaitReady();
        expectParked(newer.size());
        for (Hold hold : older) {
            unanswered++;
            world.client().insist("GET", hold.path(), "", reply -> {
                unanswered--;
                String ending = reply.text("status").equals("completed") ? "completed" : reply.text("reason");
                boolean isRight = switch (ending) {
                    case "completed", "capture_declined" -> hold.mayBeCaptured;
                    case "canceled" -> hold.mayBeCanceled;
                    default -> ending.equals("timed_out");
                };
                Violation.unless(isRight && Resource.isFinal(reply), "a hold ended wrongly: %s", reply);
                time.count("hold " + ending, 1);
            });
        }
        awaitAnswers();
        Reply shipped = world.client().await("POST", newer.removeLast().path() + "/capture?wait=5", "");
        Violation.unless(shipped.isSuccess(), "a hold with a day to go can't be captured: %s", shipped);
    }

    @Override
    public void audit() {
        Map<String, List<OperationRecord>> done = successes();
        for (Hold hold : newer) {
            Violation.unless(
                    done.getOrDefault(hold.id, List.of()).size() == 1, "%s was ended before its time", hold.id);
        }
        for (Hold hold : older) {
            List<OperationType> types = done.getOrDefault(hold.id, List.of()).stream()
                    .map(OperationRecord::type)
                    .toList();
            Violation.unless(
                    types.size() == types.stream().distinct().count()
                            && (hold.mayBeCaptured || !types.contains(OperationType.CAPTURE)),
                    "the gateway has %s for %s",
                    types,
                    hold.id);
        }
    }
}
