package pay.tessaly.gatewaysimulator.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.gatewaysimulator.model.ControlJson;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.Schedule;
import pay.tessaly.http.Request;

class FaultsTest {
    private final Rig rig = new Rig();

    @ParameterizedTest
    @CsvSource(textBlock = """
            # fault,        first answer, operations, callbacks, replay
            drop_request,     0,   0, 0, 200
            drop_response,    0,   1, 1, 200
            late,             200, 1, 1, 200
            error_500_before, 500, 0, 0, 500
            error_500_after,  500, 1, 1, 500
            """)
    void eachFaultHasItsEffect(String fault, int status, int operations, int callbacks, int replay) {
        rig.weather("{'" + fault + "': 1, 'late_ms': [1000, 2000]}");
        Rig.Call call = rig.authorize("a", 100, "tok");
        rig.pass(2000);
        assertThat(call.status()).isEqualTo(status);
        assertThat(rig.record()).hasSize(operations);
        assertThat(rig.callbacks).hasSize(callbacks);
        rig.weather("{}");
        assertThat(rig.authorize("a", 100, "tok").status()).isEqualTo(replay);
        assertThat(rig.record()).allMatch(OperationRecord::faulted);
        assertThat(rig.gateway.stats().unsettled()).isZero();
    }

    @Test
    void aReadOfTheFeedIsNotUnsettled() {
        rig.weather("{'latency_ms': {'p50': 1500}}");
        rig.get("/v1/settlements");
        assertThat(rig.gateway.stats().unsettled()).isZero();
        rig.payout();
        assertThat(rig.gateway.stats().unsettled()).isOne();
    }

    @Test
    void aLateCaptureMeetsAVoidThatWasSentAfterIt() {
        String authorization = rig.authorize("a", 100, "tok").id();
        rig.weather("{'late': 1, 'late_ms': [1000, 2000]}");
        Rig.Call capture = rig.capture(authorization, 1);
        rig.weather("{}");
        rig.cancel(authorization);
        assertThat(rig.gateway.stats().unsettled()).isOne();
        rig.pass(2000);
        assertThat(capture.outcome()).isEqualTo("authorization_voided");
    }

    @Test
    void silenceDropsNewCallsAndHoldsAnswersAndCallbacks() {
        String timeline = "[{'latency_ms': {'p50': 1500}, 'async': 1}, {'at_s': 1, 'silent': true}, {'at_s': 9}]";
        rig.send("PUT", "/sim/schedule", "", "{'timeline': " + timeline + "}");
        Rig.Call held = rig.payout();
        rig.pass(1000);
        Rig.Call dropped = rig.payout();
        rig.pass(7999);
        assertThat(held.status()).isZero();
        assertThat(rig.callbacks).isEmpty();
        rig.pass(1);
        assertThat(List.of(held.status(), dropped.status(), rig.callbacks.size()))
                .containsExactly(202, 0, 1);
        assertThat(rig.record()).hasSize(1);
    }

    @Test
    void capacityIsABucketOneSecondDeep() {
        rig.weather("{'capacity': 100}");
        assertThat(Stream.generate(rig::payout).limit(150).filter(call -> call.status() == 200))
                .hasSize(100);
        rig.pass(200);
        assertThat(Stream.generate(rig::payout).limit(50).filter(call -> call.status() == 200))
                .hasSize(20);
        assertThat(rig.gateway.stats().throttled()).isEqualTo(80);
    }

    @Test
    void drawsFollowTheWeather() {
        rig.weather("{'latency_ms': {'p50': 450, 'p99': 2000}, 'decline_payout': 0.1, 'echo_callback': 0.2}");
        IntStream.range(0, 10_000).forEach(_ -> rig.payout());
        rig.pass(60_000);
        long[] latenciesMs = rig.record().stream()
                .mapToLong(each -> (each.workEndUs() - each.workStartUs()) / 1000)
                .sorted()
                .toArray();
        assertThat(latenciesMs[5000]).isBetween(430L, 470L);
        assertThat(latenciesMs[9900]).isBetween(1800L, 2200L);
        assertThat(rig.record().stream().filter(OperationRecord::issuerDeclined).count())
                .isBetween(900L, 1100L);
        assertThat(rig.callbacks).hasSizeBetween(1850, 2150);
    }

    @Test
    void callbacksAreSignedDuplicatedLostAndRetried() throws GeneralSecurityException {
        rig.weather("{'async': 1, 'lose_callback': 1}");
        rig.payout();
        rig.weather("{'async': 1, 'duplicate_callback': 1}");
        rig.callbackStatus = 503;
        rig.payout();
        rig.pass(60_000);
        assertThat(rig.callbacks).hasSize(2);
        rig.callbackStatus = 204;
        rig.pass(3_600_000);
        assertThat(rig.callbacks).hasSize(4);

        Request event = rig.callbacks.getFirst();
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec("secret".getBytes(UTF_8), "HmacSHA256"));
        String signed = event.headers().get("webhook-id") + ".1800000000." + new String(event.body(), UTF_8);
        assertThat(event.headers().get("webhook-signature"))
                .isEqualTo("v1," + Base64.getEncoder().encodeToString(mac.doFinal(signed.getBytes(UTF_8))));
        assertThat(ControlJson.MAPPER
                        .readTree(event.body())
                        .at("/operation/status")
                        .asString())
                .isEqualTo("succeeded");
    }

    @Test
    void aSeedRepeatsARun() {
        assertThat(flakyRun(1)).isEqualTo(flakyRun(1)).isNotEqualTo(flakyRun(2));
    }

    private static List<OperationRecord> flakyRun(long seed) {
        var run = new Rig();
        run.gateway.schedule(new Schedule(List.of(Preset.FLAKY.weather()), 1, null, null, seed, null), run.nowUs());
        IntStream.range(0, 200).forEach(_ -> run.payout());
        run.pass(60_000);
        return run.record();
    }
}
