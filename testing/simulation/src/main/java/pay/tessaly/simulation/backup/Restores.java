package pay.tessaly.simulation.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Client;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/**
 * Trades and takes backups under faults, then restores one of them. The gateway forgets its keys, and the clients send
 * everything again. No money may move twice, each forgotten payment must be named, and the books must end as they were.
 */
public final class Restores implements Scenario {
    private static final List<String> SELLERS = List.of("a", "b", "c", "d", "e");
    private static final long PATIENCE_MS = 120_000;

    private record Wish(String path, String body) {}

    private final World world;
    private final Timeline time;
    private final Client client;
    private final Copies copies;
    private final RestoreSteps steps;
    private final List<Wish> checkouts = new ArrayList<>();
    private final List<Wish> payouts = new ArrayList<>();
    private int open;

    public Restores(World world) {
        this(world, backups(world));
    }

    /** From an archive that nobody waits for, as it was at some moment. */
    public static Restores ofTrailingArchive(World world) {
        return new Restores(world, new ArchiveCopies(world));
    }

    private static Copies backups(World world) {
        Copier copier = new Copier(world);
        copier.start();
        return copier;
    }

    private Restores(World world, Copies copies) {
        this.world = world;
        time = world.time();
        client = world.client();
        this.copies = copies;
        steps = new RestoreSteps(world);
        time.repeat(time.between(20, 200), world::isFaulty, () -> {
            int first = time.random().nextInt(SELLERS.size() - 1);
            String legs = "{\"seller\": \"%s\", \"amount\": 1000}, {\"seller\": \"%s\", \"amount\": 700, \"fee\": 70}"
                    .formatted(SELLERS.get(first), SELLERS.get(first + 1));
            checkouts.add(new Wish(
                    "/v1/checkouts/c" + checkouts.size(),
                    "{\"shopper\": \"u\", \"currency\": \"USD\", \"payment_method\": \"tok\", \"legs\": [" + legs
                            + "]}"));
            finish(checkouts.getLast());
        });
        time.repeat(500, world::isFaulty, () -> {
            payouts.add(new Wish(
                    "/v1/sellers/" + time.any(SELLERS) + "/payouts/p" + payouts.size(),
                    "{\"currency\": \"USD\", \"amount\": 100}"));
            finish(payouts.getLast());
        });
    }

    private void finish(Wish wish) {
        open++;
        client.insist("PUT", wish.path + "?wait=3", wish.body, reply -> {
            Violation.unless(reply.isSuccess(), "a write failed: %s", reply);
            open--;
            if (reply.status() == 202) {
                finish(wish);
            }
        });
    }

    @Override
    public String unfinished() {
        return open > 0 || copies.count() == 0
                ? open + " requests are open, and " + copies.count() + " backups are taken"
                : "";
    }

    @Override
    public void inspect() {
        await(world::isReady, "the old cluster to be ready");
        List<Wish> paid = payouts.stream()
                .filter(wish -> client.get(wish.path).path("status").asString().equals("paid"))
                .toList();
        List<String> entriesBefore = entries();
        Map<String, Long> payableBefore = payable();
        Runnable restore = copies.pick();
        world.machines().forEach(Machine::kill);
        await(world.gateway()::isIdle, "the gateway to rest");
        world.gateway().setWeather(Weather.INSTANT);
        time.passMs(world.shape().keyTtlMs() + 1000);
        Set<String> moved = moneyMoved();

        restore.run();
        client.call(
                "PUT",
                "/v1/sellers/a/payouts/early",
                "{\"currency\": \"USD\", \"amount\": 1}",
                reply -> Violation.unless(!reply.isSuccess(), "a payout was taken at once: %s", reply));
        awaitRest(() -> failUnsent(paid));
        checkForgottenAreNamed(moved);
        boolean resumesFirst = time.chance(0.5);
        if (resumesFirst) {
            resume(payableBefore);
        }
        for (List<Wish> wishes : List.of(checkouts, paid)) {
            wishes.forEach(this::finish);
            await(() -> open == 0, "the requests that were sent again");
        }
        if (!resumesFirst) {
            resendFailed(paid);
            resume(payableBefore);
        }
        awaitRest(() -> {});

        Violation.unless(moneyMoved().equals(moved), "money moved again after the restore");
        List<String> entries = entries();
        Violation.unless(
                entriesBefore.containsAll(entries) && Set.copyOf(entries).size() == entries.size(),
                "the journal has a repeated entry, or these new ones: %s",
                entries.stream().filter(entry -> !entriesBefore.contains(entry)).toList());
        Violation.unless(
                entries.containsAll(entriesBefore.stream()
                        .filter(entry -> !entry.startsWith("payout"))
                        .toList()),
                "the journal has lost an entry");
        Violation.unless(payable().equals(payableBefore), "sellers are owed %s, not %s", payable(), payableBefore);
        Violation.unless(openBreaks().isEmpty(), "breaks are left: %s", openBreaks());
    }

    private void checkForgottenAreNamed(Set<String> moved) {
        Set<String> forgotten = new TreeSet<>(moved);
        entries().forEach(entry -> forgotten.remove(entry.substring(entry.lastIndexOf(' ') + 1)));
        Set<String> named = openBreaks().stream()
                .map(found -> found.path("gateway_operation").asString())
                .collect(Collectors.toCollection(TreeSet::new));
        Violation.unless(
                named.equals(forgotten),
                "no break names %s, and these are wrong: %s",
                world.gateway().operations().stream()
                        .filter(each -> forgotten.contains(each.id()) && !named.contains(each.id()))
                        .toList(),
                openBreaks().stream()
                        .filter(found -> !forgotten.contains(
                                found.path("gateway_operation").asString()))
                        .toList());
        time.count("forgotten payments", forgotten.size());
    }

    /** The lost sales are still missing, so no balance may be higher than it was. */
    private void resume(Map<String, Long> payableBefore) {
        for (String kind : List.of("payouts", "refunds")) {
            Reply shortcut = client.await("POST", "/v1/intake/" + kind + "/resume", "");
            Violation.unless(shortcut.status() == 409, "%s resumed without a recovery: %s", kind, shortcut);
        }
        time.count("forgotten payouts", steps.resume("{}").number("booked"));
        payable()
                .forEach((seller, payable) -> Violation.unless(
                        payable <= payableBefore.getOrDefault(seller, 0L),
                        "payouts resumed while %s's balance of %d had some that were made",
                        seller,
                        payable));
    }

    /** Those that had failed, and that the backup lacks, are refused for good. */
    private void resendFailed(List<Wish> paid) {
        steps.await("can_fail");
        for (Wish wish : payouts.stream().filter(wish -> !paid.contains(wish)).toList()) {
            Reply reply = client.await("PUT", wish.path + "?wait=9", wish.body);
            Violation.unless(
                    reply.text("code").equals(world.gateway().playsProvider() ? "not_shown" : "never_made")
                            || Set.of("failed", "pending", "returned").contains(reply.text("status")),
                    "a payout that had failed got %s",
                    reply);
        }
    }

    /** A payout that the lost cluster's operator failed has no trace at the gateway. If the backup has it open, it must be failed again. */
    private void failUnsent(List<Wish> paid) {
        JsonNode recovery = client.get("/v1/restore");
        if (!recovery.path("can_fail").asBoolean()
                || !recovery.path("can_resume").asBoolean()
                || recovery.path("unsent").isEmpty()) {
            return;
        }
        for (JsonNode unsent : recovery.path("unsent")) {
            String path = "/v1/sellers/" + unsent.path("id").asString().replace("/", "/payouts/");
            Violation.unless(
                    payouts.stream().anyMatch(wish -> wish.path.equals(path) && !paid.contains(wish)),
                    "%s is listed as unsent, but hadn't failed",
                    unsent);
            time.count("payouts that were failed again", 1);
        }
        steps.failUnsent();
    }

    private void awaitRest(Runnable meanwhile) {
        long untilMs = time.nowMs() + PATIENCE_MS;
        JsonNode status;
        do {
            time.passMs(3000);
            meanwhile.run();
            status = client.get("/v1/reconciliation");
            Violation.unless(time.nowMs() < untilMs, "reconciliation never came to rest: %s", status);
        } while (!status.path("at_rest").asBoolean() || !status.has("lag_ms"));
        Violation.unless(status.path("totals_match").asBoolean(), "the ledger and the gateway differ: %s", status);
    }

    private void await(BooleanSupplier condition, String what) {
        Violation.unless(time.passUntil(condition, PATIENCE_MS), "waited in vain for %s: %s", what, world);
    }

    private Set<String> moneyMoved() {
        return world.gateway().operations().stream()
                .filter(operation -> operation.status() == OperationStatus.SUCCEEDED
                        && operation.type() != OperationType.AUTHORIZATION
                        && operation.type() != OperationType.VOID)
                .map(OperationRecord::id)
                .collect(Collectors.toSet());
    }

    /** The kind and the operation of each entry that a saga made for a gateway operation. */
    private List<String> entries() {
        return all("/v1/journal", "entries").stream()
                .filter(entry -> entry.has("gateway_operation")
                        && !entry.path("kind").asString().startsWith("break"))
                .map(entry -> entry.path("kind").asString()
                        + ' '
                        + (world.gateway().hasOneCapture()
                                ? entry.path("seller").asString("") + ' '
                                : "")
                        + entry.path("gateway_operation").asString())
                .toList();
    }

    private List<JsonNode> openBreaks() {
        return all("/v1/reconciliation/breaks", "breaks");
    }

    /** The journal always gives a cursor, and says whether there is more. The breaks give one only if there is. */
    private List<JsonNode> all(String path, String field) {
        List<JsonNode> items = new ArrayList<>();
        String after = "";
        for (boolean more = true; more; ) {
            JsonNode page = client.get(path + "?limit=1000&after=" + after);
            page.path(field).forEach(items::add);
            after = page.path("next").asString("");
            more = page.has("more") ? page.path("more").asBoolean() : page.has("next");
        }
        return items;
    }

    private Map<String, Long> payable() {
        Map<String, Long> balances = new TreeMap<>();
        SELLERS.forEach(seller -> balances.put(
                seller,
                client.get("/v1/accounts/seller:" + seller + ":payable?currency=USD")
                        .path("balance")
                        .asLong()));
        return balances;
    }
}
