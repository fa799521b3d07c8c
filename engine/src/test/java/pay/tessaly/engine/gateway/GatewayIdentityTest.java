package pay.tessaly.engine.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

class GatewayIdentityTest {
    private static final String HEADER = "seq,id,type,reference,parent,currency,amount,created_at\n";
    private static final Response EMPTY = page("");
    private static final Response REFUSAL = new Response(401, Headers.NONE, new byte[0]);

    private final Map<String, String> settings =
            new HashMap<>(clusterSettings("founded").settings());
    private List<String> members = List.of("a");
    private Response answer = Response.NO_ANSWER;

    private static GatewaySettings clusterSettings(String address) {
        return new GatewaySettings(List.of(address), 40_000, false);
    }

    private static Response page(String rows) {
        return new Response(200, Headers.NONE, (HEADER + rows).getBytes(UTF_8));
    }

    private static Response startingWith(String id) {
        return page("1," + id + ",capture,r,p,USD,5,2026-01-01T00:00:00Z\n");
    }

    private GatewayIdentity start(String address, Response given) {
        return run(identity("a", address, settings::put), given);
    }

    private GatewayIdentity identity(String node, String address, BiConsumer<String, String> configure) {
        HttpGateway.Endpoint endpoint = (request, timeoutMs, then) -> {
            if (answer.status() == 200) {
                List<String> rows =
                        answer.bodyText().lines().skip(1).map(row -> row + '\n').toList();
                FeedReadingTest.adapter(HEADER, rows).send(request, timeoutMs, then);
            } else {
                then.accept(answer);
            }
        };
        var firstReference = new FirstReference(0, node, () -> members, configure);
        return new GatewayIdentity(
                clusterSettings(address),
                0,
                endpoint,
                "key",
                (_, task) -> task.run(),
                firstReference,
                configure,
                () -> {});
    }

    private GatewayIdentity run(GatewayIdentity identity, Response given) {
        answer = given;
        for (int seconds = 0; seconds < 5; seconds++) {
            identity.attend(Map.copyOf(settings), true);
        }
        return identity;
    }

    @Test
    void everyStartNeedsTheFeedsFirstRowWhateverTheAddress() {
        assertThat(start("founded", startingWith("op_1")).isProved()).isTrue();

        assertThat(start("founded", startingWith("op_9")).fault()).contains("another settlement feed");
        assertThat(start("founded", EMPTY).isProved()).isFalse();
        assertThat(start("founded", Response.NO_ANSWER).isProved()).isFalse();
        assertThat(start("renamed", startingWith("op_1")).isProved()).isTrue();
    }

    @Test
    void anotherAccountThatNumbersItsOperationsAlikeIsRefused() {
        String funded = "1,bt_1,bank_transfer,,,USD,5000,t\n";
        Response own = page(funded + "2,ca_3,capture,shop:c:1:a:1,au_2,USD,5,t\n");
        run(start("founded", page(funded)), own);

        assertThat(start("founded", own).isProved()).isTrue();
        assertThat(start("founded", page(funded + "2,ca_3,capture,other:c:1:a:1,au_2,USD,5,t\n"))
                        .fault())
                .contains("another settlement feed");
        assertThat(start("founded", page(funded)).isProved()).isFalse();
    }

    @Test
    void theFirstNodeOfAnUpgradeDoesNotDecideAloneWhichAccountIsTheClusters() {
        members = List.of("a", "b", "c");
        settings.put(GatewayIdentity.markSetting(0), "ca_1");
        Response own = page("1,ca_1,capture,shop:c:1:a:1,au_2,USD,5,t\n");
        Response other = page("1,ca_1,capture,other:c:1:a:1,au_2,USD,5,t\n");
        GatewayIdentity misled = run(identity("a", "founded", settings::put), other);

        GatewayIdentity second = run(identity("b", "founded", settings::put), own);
        assertThat(run(misled, other).isProved()).isFalse();
        assertThat(second.fault()).contains("than that of node a");

        assertThat(run(identity("c", "founded", settings::put), own).isProved()).isTrue();
        assertThat(run(second, own).isProved()).isTrue();
        assertThat(run(misled, other).fault()).contains("than the cluster's gateway");
        assertThat(start("founded", own).isProved()).isTrue();
    }

    /** The cluster's own account has "shop" in its first row. */
    @Test
    @ExpectedToFail(value = "first-upgraded-node-names-the-account", withExceptions = AssertionError.class)
    void anotherAccountIsRefusedWhileNoUpgradedNodeHasTheRightOne() {
        members = List.of("a", "b", "c");
        settings.put(GatewayIdentity.markSetting(0), "ca_1");
        Response other = page("1,ca_1,capture,other:c:1:a:1,au_2,USD,5,t\n");

        assertThat(Stream.of("a", "b").map(node -> run(identity(node, "founded", settings::put), other)))
                .noneMatch(GatewayIdentity::isProved);
    }

    @Test
    void anAddressThatNeverAnsweredCanBeReplaced() {
        start("founded", Response.NO_ANSWER);

        assertThat(start("corrected", EMPTY).isProved()).isTrue();
        assertThat(start("founded", EMPTY).isProved()).isFalse();
    }

    @Test
    void nothingIsSentUntilTheClusterHasTheAddressOnRecord() {
        GatewayIdentity whileTheDirectoryIsDown = identity("a", "founded", (_, _) -> {});

        assertThat(run(whileTheDirectoryIsDown, EMPTY).isProved()).isFalse();

        assertThat(start("other", EMPTY).isProved()).isTrue();
        assertThat(run(whileTheDirectoryIsDown, EMPTY).isProved()).isFalse();
    }

    @Test
    void oneThatHasAnsweredCannotUntilThereIsAMark() {
        start("founded", EMPTY);

        GatewayIdentity other = start("other", EMPTY);

        assertThat(other.isProved()).isFalse();
        assertThat(other.fault()).contains("no payment has settled at founded");
    }

    @Test
    void aRefusedKeyIsAFaultAndAnOutageIsNot() {
        GatewayIdentity duringOutage = start("founded", Response.NO_ANSWER);
        assertThat(duringOutage.wasTried()).isTrue();
        assertThat(duringOutage.fault()).isEmpty();

        assertThat(start("founded", REFUSAL).fault()).contains("refuses TPAY_GATEWAY_KEY");
    }

    @Test
    void aKeyThatIsRefusedLaterIsAFaultUntilItWorksAgain() {
        GatewayIdentity identity = start("founded", startingWith("op_1"));

        identity.suspectKey();

        assertThat(run(identity, REFUSAL).fault()).isNotEmpty();
        assertThat(run(identity, Response.NO_ANSWER).fault()).isNotEmpty();
        assertThat(run(identity, startingWith("op_1")).fault()).isEmpty();
    }
}
