package pay.tessaly.gatewaysimulator.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import pay.tessaly.gatewaysimulator.model.OperationRecord;
import pay.tessaly.gatewaysimulator.model.OperationStatus;
import pay.tessaly.gatewaysimulator.model.OperationType;

class ForgettingTest {
    private static final int SALES_A_ROUND = 8000;

    private final Rig rig = new Rig();
    private int sales;

    @Test
    void whatWasSettledGoesAndAllThatCameLaterStays() throws IOException {
        List<String> old = sellRound();
        long betweenMs = rig.nowUs() / 1000;
        List<String> kept = sellRound();
        String lastRows = rowsAfter(sales - 100).response.bodyText();
        String firstRow = rig.get("/v1/settlements?limit=1").response.bodyText();
        forgetBefore(betweenMs);

        assertThat(rig.get("/v1/settlements?limit=1").response.bodyText()).isEqualTo(firstRow);
        assertThat(rig.get("/v1/operations/" + old.getFirst()).status()).isEqualTo(404);
        assertThat(rig.refund(old.getFirst(), 1).status()).isEqualTo(404);
        assertThat(rowsAfter(0).status()).isEqualTo(410);
        assertThat(rowsAfter(sales - 100).response.bodyText()).isEqualTo(lastRows);
        assertThat(rig.record()).hasSizeLessThan(3 * SALES_A_ROUND);
        assertThat(idsIn(rig)).containsAll(kept);
        assertThat(rig.refund(kept.getFirst(), 1).outcome()).isEqualTo("succeeded");

        var saved = new ByteArrayOutputStream();
        rig.gateway.save(new DataOutputStream(saved));
        Rig restarted = new Rig();
        restarted.gateway.load(new DataInputStream(new ByteArrayInputStream(saved.toByteArray())), 3, rig.nowUs());
        assertThat(restarted.record()).isEqualTo(rig.record());
        String feed = "/v1/settlements?after=" + SALES_A_ROUND;
        assertThat(restarted.get(feed).response.bodyText())
                .isEqualTo(rig.get(feed).response.bodyText());
    }

    @Test
    void anOpenHoldStays() {
        String hold = rig.authorize("held", 100, "tok").id();
        sellRound();
        rowsAfter(sales - 1);
        forgetBefore(rig.nowUs() / 1000);

        assertThat(rig.capture(hold, 100).outcome()).isEqualTo("succeeded");
    }

    @Test
    void aRowThatNobodyHasReadStays() {
        sellRound();
        forgetBefore(rig.nowUs() / 1000);

        assertThat(rowsAfter(0).status()).isEqualTo(200);
    }

    @Test
    void aLogThatGoesRoundItsRingNeverRepeatsAnId() {
        OperationLog log = new OperationLog(8);
        OperationIds ids = new OperationIds(7, log);
        var labels = new Labels("r".repeat(900), "", new TreeMap<>());
        var draft = new Operation.Draft(
                new Order(OperationType.PAYOUT, 1, "USD", "", "", labels), labels.encode(), null, true, 0);
        Set<String> seen = new HashSet<>();
        String first = "";
        while (log.pages() < 30) {
            int handle =
                    log.append(draft, Decline.NONE, OperationStatus.SUCCEEDED).handle();
            first = first.isEmpty() ? ids.id(handle) : first;
            assertThat(seen.add(ids.id(handle))).isTrue();
            assertThat(ids.handle(ids.id(handle))).isEqualTo(handle);
            if (log.canStartAt(log.pages() - 2)) {
                log.forgetBefore(log.pages() - 2);
            }
        }

        assertThat(ids.handle(first)).isZero();
        assertThatThrownBy(() -> {
                    while (log.pages() < 40) {
                        log.append(draft, Decline.NONE, OperationStatus.SUCCEEDED);
                    }
                })
                .hasMessageContaining("is full");
    }

    /** Returns the captures' ids. */
    private List<String> sellRound() {
        List<String> captures = new ArrayList<>();
        for (int left = SALES_A_ROUND; left > 0; left--) {
            captures.add(rig.capture(rig.authorize("a" + sales++, 100, "tok").id(), 100)
                    .id());
        }
        rig.pass(1000);
        return captures;
    }

    private Rig.Call rowsAfter(long seq) {
        return rig.get("/v1/settlements?after=" + seq);
    }

    private void forgetBefore(long epochMs) {
        assertThat(rig.send("POST", "/sim/forget", "", "{'before_epoch_ms': " + epochMs + '}')
                        .status())
                .isEqualTo(200);
    }

    private static Set<String> idsIn(Rig rig) {
        return new HashSet<>(rig.record().stream().map(OperationRecord::id).toList());
    }
}
