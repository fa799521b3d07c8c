package pay.tessaly.simulation.finance;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Makes sales and every kind of finance request, and repeats each until it is answered. {@link Books} judges them. */
public final class FinanceTeam implements Scenario {
    static final List<String> SELLERS =
            IntStream.range(0, 8).mapToObj(each -> "f" + each).toList();

    private final World world;
    private final Timeline time;
    private final List<String> checkouts = new ArrayList<>();
    private final List<Reply> remittances = new ArrayList<>();
    private final List<Reply> adjustments = new ArrayList<>();
    private final List<Reply> statements = new ArrayList<>();
    private @Nullable Books inspected;
    private String heads = "";
    private int ids;
    private int open;
    private boolean verifying;

    public FinanceTeam(World world) {
        this.world = world;
        time = world.time();
        time.repeat(time.between(30, 300), world::isFaulty, this::sell);
        time.repeat(3000, world::isFaulty, this::startRun);
        time.repeat(8000, world::isFaulty, this::schedule);
        time.repeat(2000, world::isFaulty, this::hold);
        time.repeat(1000, world::isFaulty, this::takeTax);
        time.repeat(1000, world::isFaulty, this::adjust);
        time.repeat(1000, world::isFaulty, this::readStatement);
        time.repeat(2000, world::isFaulty, this::verify);
    }

    private void sell() {
        String id = newId();
        checkouts.add(id);
        String legs = SELLERS.stream()
                .filter(seller -> seller.equals("f0") || time.chance(0.15))
                .map(seller ->
                        "{'seller':'%s','amount':%d,'fee':10,'tax':20}".formatted(seller, time.between(30, 5000)))
                .collect(Collectors.joining(","));
        String order = "{'shopper':'u','currency':'USD','payment_method':'tok','legs':[" + legs + "]}";
        String path = "/v1/checkouts/" + id;
        call("PUT", path, order, _ -> await(path + "?wait=5", "finished_at"));
    }

    private void startRun() {
        String path = "/v1/payout-runs/" + newId();
        call("PUT", path, "{'currency':'USD','minimum':" + time.between(1, 3000) + '}', _ -> {
            if (time.chance(0.2)) {
                call("POST", path + "/cancel", "", _ -> {});
            }
            await(path, "finished_at");
        });
    }

    private void schedule() {
        String path = "/v1/payout-schedules/" + newId();
        call("PUT", path, "{'currency':'USD','every_s':1}", _ -> later(() -> call("DELETE", path, "", _ -> {})));
    }

    /** From a hold's answer until its release is sent, the seller gets no new payout. */
    private void hold() {
        String seller = "/v1/sellers/" + time.any(SELLERS);
        String path = (time.chance(0.3) ? "/v1" : seller) + "/payout-holds/" + newId();
        String newest = seller + "/payouts?limit=1";
        call(
                "PUT",
                path,
                "{'reason':'a check'}",
                _ -> call(
                        "GET",
                        newest,
                        "",
                        before -> later(() -> call("GET", newest, "", after -> {
                            Violation.unless(
                                    before.body()
                                            .at("/payouts/0/id")
                                            .equals(after.body().at("/payouts/0/id")),
                                    "a payout started under %s: %s",
                                    path,
                                    after);
                            call("DELETE", path, "", _ -> {});
                        }))));
    }

    /** Remittances and adjustments race for the same tax. */
    private void takeTax() {
        long amount = time.between(10, 2000);
        for (int racer = 0; racer < 3; racer++) {
            if (time.chance(0.5)) {
                String body = "{'currency':'USD','amount':" + amount + '}';
                call("PUT", "/v1/tax-remittances/" + newId(), body, remittances::add);
            } else {
                adjustTax(amount);
            }
        }
    }

    private void adjustTax(long amount) {
        String body = """
                {"debit": "platform:tax", "credit": "platform:fees", "currency": "USD", "amount": %d, "reason": "no tax"}""".formatted(amount);
        String path = "/v1/sellers/" + time.any(SELLERS) + "/adjustments/" + newId();
        open++;
        world.client().insist("PUT", path, body, reply -> {
            open--;
            Violation.unless(
                    reply.isSuccess() || reply.text("code").equals("exceeds_held"), "a call failed: %s", reply);
            time.count("adjustments of tax " + (reply.isSuccess() ? "posted" : "refused"), 1);
            if (reply.isSuccess()) {
                adjustments.add(reply);
                call(
                        "GET",
                        Books.TAX,
                        "",
                        earlier -> call("GET", Books.TAX, "", later -> Books.checkHeld(earlier, later)));
            }
        });
    }

    private void adjust() {
        String seller = time.any(SELLERS);
        String body =
                "{'debit':'platform:fees','credit':'seller:%s:payable','currency':'USD','amount':5,'reason':'goodwill'}"
                        .formatted(seller);
        call("PUT", "/v1/sellers/" + seller + "/adjustments/" + newId(), body, adjustments::add);
    }

    private void readStatement() {
        call("GET", Books.statement(time.any(SELLERS), 1000), "", statements::add);
    }

    private void verify() {
        if (!verifying) {
            verifying = true;
            pollVerification("/v1/verifications/" + newId());
        }
    }

    /** A replica may be out of reach now, but none may be called wrong. */
    private void pollVerification(String path) {
        call("PUT", path, heads, reply -> {
            if (reply.text("status").equals("running")) {
                later(() -> pollVerification(path));
                return;
            }
            verifying = false;
            time.count("verifications " + reply.text("status") + " amid faults", 1);
            for (JsonNode shard : reply.body().path("shards")) {
                boolean reachedAll =
                        shard.path("replicas_checked").asInt() == world.shape().replicas();
                for (JsonNode fault : shard.path("faults")) {
                    Violation.unless(!reachedAll && fault.asString().contains("answer"), "a false alarm: %s", reply);
                }
            }
            if (reply.text("status").equals("passed")) {
                heads = reply.body()
                        .path("shards")
                        .valueStream()
                        .map(shard -> shard.asObject()
                                .retain("ledger_shard", "entries", "head")
                                .toString())
                        .collect(Collectors.joining(",", "{\"heads\":[", "]}"));
            }
        });
    }

    private void await(String target, String field) {
        call("GET", target, "", reply -> {
            if (!reply.body().has(field)) {
                later(() -> await(target, field));
            }
        });
    }

    private void later(Runnable task) {
        open++;
        time.afterMs(world.isFaulty() ? time.between(50, 3000) : 200, () -> {
            open--;
            task.run();
        });
    }

    /** Single quotes stand for double ones. */
    private void call(String method, String target, String json, Consumer<Reply> then) {
        open++;
        world.client().insist(method, target, json.replace('\'', '"'), reply -> {
            open--;
            Violation.unless(reply.isSuccess(), "a call failed: %s", reply);
            then.accept(reply);
        });
    }

    private String newId() {
        return "n" + ids++;
    }

    @Override
    public String unfinished() {
        return open == 0 ? "" : open + " of the finance team's requests are open";
    }

    @Override
    public void inspect() {
        Books books = new Books(world);
        books.checkRuns();
        books.checkRemittances(remittances);
        books.checkAdjustments(adjustments);
        books.checkStatements(statements);
        checkouts.forEach(books::checkEntriesOf);
        books.checkVerification(heads);
        inspected = books;
    }

    @Override
    public void audit() {
        requireNonNull(inspected).checkGateway();
    }
}
