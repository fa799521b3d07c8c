package pay.tessaly.simulation.backup;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Restores a backup while the gateway still has its keys, many of them spoiled by stored errors. Every checkout that is
 * sent again must be final within a minute of the resume, and neither a cancel nor a timeout may undo one that had completed.
 */
public final class Resends extends RestoreScenario {
    private static final int CHECKOUTS = 20;
    private static final long SETTLE_MS = 60_000;

    public Resends(World world) {
        super(world);
        startBackups();
    }

    @Override
    void afterBackup(Copier.Copy copy, Disk backup) {
        world.gateway().setWeather(Weather.INSTANT);
        for (String path : paths("done")) {
            submit(path, 2);
            Violation.unless(status(path + "?wait=3").equals("completed"), "%s didn't complete", path);
            client.await("PUT", path + "/refunds/r?wait=3", "{\"seller\": \"a\", \"amount\": 400}");
        }
        world.gateway().setWeather(Weather.parse("{\"error_500_before\": 0.7}"));
        paths("spoiled").forEach(path -> submit(path, 900));
        world.time().passMs(30_000);
        world.machines().forEach(Machine::kill);
        Set<String> authorized = owners(OperationType.AUTHORIZATION);
        Set<String> halfMade = new HashSet<>(authorized);
        halfMade.removeAll(owners(OperationType.CAPTURE));
        RestoreSteps steps = restoreAndPromote(copy, backup);
        paths("done").forEach(path -> submit(path, 2));

        // The searches take longer than the timeouts, also once the lost cluster's last request is outwaited.
        world.gateway().setWeather(Weather.parse("{\"drop_request\": 1}"));
        List<Reply> cancels = new ArrayList<>();
        paths("done").stream()
                .limit(CHECKOUTS / 2)
                .forEach(path -> client.insist("POST", path + "/cancel", "", cancels::add));
        world.time().passMs(SETTLE_MS + 15_000);
        world.gateway().setWeather(Weather.INSTANT);
        for (String path : paths("spoiled").subList(0, CHECKOUTS / 2)) {
            Reply reply = client.await("PUT", path, order(900));
            Violation.unless(
                    authorized.contains(path)
                            ? reply.isSuccess()
                            : reply.text("code").equals("never_made"),
                    "before the resume, only what the gateway shows is booked: %s",
                    reply);
        }
        resume(steps);
        for (String path : paths("spoiled")) {
            Violation.unless(
                    authorized.contains(path)
                            || client.await("PUT", path, order(900))
                                    .text("code")
                                    .equals("old_era"),
                    "the repeat of %s was taken as new",
                    path);
        }
        client.claimAllAreNew();
        paths("spoiled").forEach(path -> submit(path, 900));
        world.time().passMs(SETTLE_MS);
        Violation.unless(
                cancels.size() == CHECKOUTS / 2
                        && cancels.stream().allMatch(reply -> reply.text("code").equals("already_completed")),
                "each cancel came too late: %s",
                cancels);
        paths("done").forEach(path -> require(path, "completed ", "authorization capture refund"));
        for (String path : paths("spoiled")) {
            if (halfMade.contains(path)) {
                require(path, "compensated timed_out", "authorization void");
            } else {
                require(path, "completed ", "authorization capture");
            }
        }
    }

    private void require(String path, String outcome, String operations) {
        Reply reply = client.await("GET", path, "");
        String made = world.gateway().operations().stream()
                .filter(each -> path.equals("/v1/checkouts/" + each.checkout()))
                .map(each -> each.type().label())
                .sorted()
                .collect(Collectors.joining(" "));
        Violation.unless(
                outcome.equals(reply.text("status") + ' ' + reply.text("reason")) && made.equals(operations),
                "a minute after the resume, the gateway has %s for %s",
                made,
                reply);
    }

    private Set<String> owners(OperationType type) {
        return world.gateway().operations().stream()
                .filter(each -> each.type() == type)
                .map(each -> "/v1/checkouts/" + each.checkout())
                .collect(Collectors.toCollection(HashSet::new));
    }

    private static List<String> paths(String kind) {
        return IntStream.range(0, CHECKOUTS)
                .mapToObj(number -> "/v1/checkouts/" + kind + number)
                .toList();
    }

    private static String order(int timeoutS) {
        return """
                {"shopper": "u", "currency": "USD", "payment_method": "tok", "timeout_s": %d,
                 "legs": [{"seller": "a", "amount": 1000}]}""".formatted(timeoutS);
    }

    private void submit(String path, int timeoutS) {
        Reply reply = client.await("PUT", path, order(timeoutS));
        Violation.unless(reply.isSuccess(), "a write failed: %s", reply);
    }

    private String status(String target) {
        return client.get(target).path("status").asString();
    }
}
