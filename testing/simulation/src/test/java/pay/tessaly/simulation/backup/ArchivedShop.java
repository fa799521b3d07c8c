package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.simulation.restore.ArchiveOperator;
import pay.tessaly.simulation.script.Candidacies;
import pay.tessaly.simulation.split.Censor;
import pay.tessaly.simulation.store.Enabling;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Wires;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** What the tests of a troubled archive share: a shop, its store, and an operator. */
abstract class ArchivedShop {
    static final String ORDER = """
    {"shopper": "u", "currency": "USD", "payment_method": "tok", "legs": [{"seller": "a", "amount": 1}]}""";

    final Shop shop;
    final World world;
    final Timeline time;
    final MemoryStore store;
    final ArchiveOperator operator;
    private int sales;

    ArchivedShop() {
        this(new Shop());
    }

    ArchivedShop(Shop shop) {
        this.shop = shop;
        world = shop.world;
        time = world.time();
        store = world.store();
        operator = new ArchiveOperator(world);
    }

    /** That of the running cluster, in a store. */
    String ownFolder() {
        return new Names(world.placement().orElseThrow().clusterId()).root();
    }

    void sell(int count) {
        IntStream.range(0, count).forEach(_ -> shop.sell("c" + sales++, "a"));
    }

    void assertRestoresAll() {
        operator.loseAllAndRestore();
        assertThat(shop.payable("a")).isEqualTo(sales * 1000L);
    }

    List<String> objectsIn(String folder) {
        return store.objects().keySet().stream()
                .filter(name -> name.contains(folder))
                .toList();
    }

    /** The store loses the first segment of the checkout shard, or damages it. */
    void spoilOldHistory(boolean isLost) {
        spoilOldest("/history/1/", isLost);
    }

    void spoilOldest(String folder, boolean isLost) {
        store.objects().compute(objectsIn(folder).getFirst(), (_, _) -> isLost ? null : new byte[100]);
    }

    Reply replaceBy(String url, boolean waits) {
        return shop.call(
                "PUT", Enabling.PATH, "{\"url\": \"%s\", \"replace\": true, \"wait\": %b}".formatted(url, waits));
    }

    void trail(String untilState) {
        shop.call("PUT", Enabling.PATH, Enabling.waiting(false));
        awaitState(untilState);
    }

    JsonNode status() {
        return world.client().get(Enabling.PATH);
    }

    void awaitState(String state) {
        for (int looks = 0; looks < 300 && !status().path("state").asString().equals(state); looks++) {
            time.passMs(200);
        }
        assertThat(status().path("state").asString()).as("%s", status()).isEqualTo(state);
    }

    Machine leaderOfCheckouts() {
        return world.machines().stream()
                .filter(machine -> machine.leads(1))
                .findFirst()
                .orElseThrow();
    }

    static Wires.Censor onlyCheckoutsReach(Machine stale) {
        return (_, to, packet) -> Censor.without(
                packet, message -> to == stale && (message.type() != Message.Type.PEER || message.target() != 1));
    }

    void makeItLeadAgain(Machine stale) {
        world.wires()
                .censorWith((from, to, packet) -> Censor.without(
                        onlyCheckoutsReach(stale).cut(from, to, packet),
                        message -> message.type() == Message.Type.PEER
                                && Candidacies.isAgainst(
                                        stale, from, to, world.shape().replicas(), message)));
        time.passUntil(() -> world.machines().stream().anyMatch(machine -> machine.leads(1)), 60_000);
        world.machines().stream()
                .filter(machine -> machine != stale && machine.leads(1))
                .forEach(Machine::kill);
        assertThat(time.passUntil(() -> stale.leads(1), 60_000)).as("%s", world).isTrue();
    }

    void orderAt(Machine machine, String id) {
        world.client().call(machine, "PUT", "/v1/checkouts/" + id, ORDER, _ -> {});
    }

    void leaveLeaderless(int shard) {
        world.wires()
                .censorWith((_, _, packet) -> Censor.without(
                        packet, message -> message.type() == Message.Type.PEER && message.target() == shard));
    }

    void loseAllAndStandBy() {
        world.machines().forEach(Machine::destroy);
        world.wires().censorWith((_, _, packet) -> packet);
        operator.start(operator.takeOver(() -> {}), 3);
    }

    void restartAll() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
    }

    /** The first answer, even if a client would try again. */
    Reply once(String method, String path) {
        return once(method, path, "");
    }

    Reply once(String method, String path, String body) {
        List<Reply> replies = new ArrayList<>();
        world.client().call(method, path, body, replies::add);
        time.passUntil(() -> !replies.isEmpty(), 60_000);
        return replies.getFirst();
    }
}
