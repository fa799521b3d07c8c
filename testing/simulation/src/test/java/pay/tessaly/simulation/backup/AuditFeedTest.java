package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.reconcile.Trade;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.world.CardGateway;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** Each kind of write is listed once, under its key. */
class AuditFeedTest {
    private static final String HOLD = """
        {'shopper':'u','currency':'USD','payment_method':'t','capture':'manual',
         'legs':[{'seller':'s','amount':1000,'tax':100,'payable_on_release':true}]}""";

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(4, 0).withShards(2, 2));
    private int seen;

    AuditFeedTest() {
        world.addSpareGateway();
        world.found();
    }

    @Test
    void capturesAndReleasesAreListedUnlessTheOrdersOwnKeyAsks() {
        String other = send("POST /v1/keys {'name':'other','scope':'checkout'}").text("key");
        for (String id : List.of("own", "whole", "leg")) {
            send("PUT /v1/checkouts/" + id + "?wait=2&until=authorized " + HOLD);
        }
        assertThat(news()).containsExactly("key.created other by admin");

        send("POST /v1/checkouts/own/capture?wait=2 ");
        send("POST /v1/checkouts/own/legs/s/release ");
        assertThat(news()).isEmpty();
        assertThat(world.client().get("/v1/checkouts/own/timeline").findValuesAsString("key"))
                .contains("admin");

        for (String path : List.of("whole/capture", "leg/legs/s/capture", "leg/legs/s/release", "leg/legs/s/release")) {
            world.client().callWithKey(other, world.anyMachine(), "POST", "/v1/checkouts/" + path, "", _ -> {});
            time.passMs(3000);
        }
        assertThat(news())
                .containsExactlyInAnyOrder(
                        "checkout.captured whole by other", "leg.captured leg by other", "funds.released leg by other");
    }

    @Test
    void financesWrites() {
        send("PUT /v1/checkouts/c " + HOLD);
        send("POST /v1/checkouts/c/capture?wait=2 ");
        expect("PUT /v1/tax-remittances/t {'currency':'USD','amount':60}", "remittance.posted t");
        expect("PUT /v1/tax-remittances/u {'currency':'USD','amount':60}", "remittance.refused u");
        expect("PUT /v1/payout-schedules/d {'currency':'USD','every_s':86400}", "schedule.added d");
        expect("DELETE /v1/payout-schedules/d ", "schedule.stopped d");
        expect("PUT /v1/payout-holds/all {'reason':'r'}", "hold.placed all");
        expect("PUT /v1/sellers/s/payouts/p {'currency':'USD','amount':5}", "payout.refused p");
        expect("PUT /v1/payout-runs/r {'currency':'USD'}", "run.started r");
        expect("POST /v1/payout-runs/r/cancel ", "run.canceled r");

        world.gateway().control("POST", "/sim/breaks", "{\"kinds\":[\"duplicate\"]}");
        send("PUT /v1/checkouts/twice " + HOLD);
        send("POST /v1/checkouts/twice/capture?wait=2 ");
        time.passMs(30_000);
        String id = world.client()
                .get("/v1/reconciliation/breaks")
                .at("/breaks/0/id")
                .asString();
        expect(
                "POST /v1/reconciliation/breaks/" + id + "/resolve {'resolution':'write_off','note':'r'}",
                "break.resolved " + id);
    }

    @Test
    void writesThatMoveNothing() {
        send("PUT /v1/checkouts/c " + HOLD);
        send("POST /v1/checkouts/c/capture?wait=2 ");
        send("PUT /v1/checkouts/c/refunds/r {'seller':'s','amount':1000}");
        assertThat(news()).containsExactly("refund.created r by admin");

        expect("PUT /v1/checkouts/c/full-refunds/rest {}", "full_refund.found_nothing rest");
        send("POST /v1/checkouts/c/redrive ");
        assertThat(news()).containsExactly("checkout.redriven c by admin");
    }

    @Test
    void anOperatorsWordWhoseNodeDiesBeforeItHearsBack() {
        send("PUT /v1/checkouts/c?wait=2&until=authorized " + HOLD);
        JsonNode call = world.client().get("/v1/checkouts/c/timeline");
        Machine asked = world.machines().stream()
                .filter(each -> !each.leads(call.path("shard").asInt()))
                .findFirst()
                .orElseThrow();
        world.wires()
                .censorWith((_, to, packet) ->
                        Censor.without(packet, message -> to == asked && message.type() == Message.Type.ANSWER));
        world.client()
                .call(
                        asked,
                        "POST",
                        "/v1/stuck-calls/settle",
                        "{\"outcome\": \"succeeded\", \"reference\": %s, \"gateway_operation\": %s}"
                                .formatted(
                                        call.at("/operations/0/reference"), call.at("/operations/0/gateway_operation")),
                        _ -> {});
        time.passMs(300);
        asked.kill();

        assertThat(news()).singleElement().asString().startsWith("call.settled_as_succeeded");
    }

    @Test
    void anAdminsWrites() {
        expect("PUT /v1/gateways/b " + CardGateway.resourceOf(1), "gateway.changed b");
        expect("PUT /v1/gateways/b {'state':'retired'}", "gateway.changed b");
        expect("PUT /v1/webhooks/w {'url':'http://shop/a'}", "webhook.changed w");
        expect("DELETE /v1/webhooks/w ", "webhook.removed w");
        expect("POST /v1/intake/refunds/pause ", "intake.paused refunds");
        expect("POST /v1/intake/refunds/resume ", "intake.resumed refunds");
        expect("PUT /v1/cluster/checkout-shards {'count':3}", "cluster.changed checkout-shards");
        send("POST /v1/keys {'name':'k','scope':'metrics'}");
        send("POST /v1/keys/k/reinstate ");
        assertThat(news()).containsExactly("key.created k by admin");
        expect("DELETE /v1/keys/k ", "key.revoked k");
        expect("PUT /v1/cluster/nodes/n3/drain ", "node.drained n3");
        expect("DELETE /v1/cluster/nodes/n3/drain ", "node.activated n3");
        expect("PUT /v1/backup/last?taken_at_ms=1&expects_gateways=1 ", "backup.finished ");
        send("POST /v1/backup ");
        assertThat(news()).containsExactly("backup.started  by admin");
        expect("DELETE /v1/cluster/nodes/n3 ", "node.removed n3");
    }

    @Test
    void theStepsOfARestore() {
        Copier copier = new Copier(world);
        copier.start();
        time.passUntil(() -> !copier.copies().isEmpty(), 60_000);
        Disk backup = copier.write(copier.copies().getFirst());
        world.machines().forEach(Machine::kill);
        RestoreSteps steps = new RestoreSteps(world);
        steps.startAndPromote(copier.copies().getFirst(), backup);
        steps.resume("{}");
        send("DELETE /v1/restore ");

        assertThat(news())
                .filteredOn(act -> act.startsWith("restore."))
                .containsExactly(
                        "restore.advanced promote by admin",
                        "restore.advanced resume by admin",
                        "restore.advanced gateways by admin",
                        "restore.advanced pending by admin",
                        "restore.advanced payouts by admin",
                        "restore.advanced finish by admin");
    }

    private void expect(String call, String act) {
        send(call);
        time.passMs(2000);
        send(call);
        assertThat(news()).containsExactly(act + " by admin");
    }

    private Reply send(String call) {
        String[] words = call.split(" ", 3);
        Reply reply = world.client().await(words[0], words[1], words[2].replace('\'', '"'));
        assertThat(reply.isSuccess()).as("%s", reply).isTrue();
        return reply;
    }

    private List<String> news() {
        time.passMs(5000);
        List<JsonNode> all = Trade.readAll(world, "/v1/audit?after=", "", "events");
        List<JsonNode> unseen = all.subList(seen, all.size());
        seen = all.size();
        return unseen.stream()
                .map(act -> "%s %s by %s"
                        .formatted(
                                act.path("type").asString(),
                                act.path("subject")
                                        .asString(act.path("checkout").asString("")),
                                act.path("key").asString()))
                .toList();
    }
}
