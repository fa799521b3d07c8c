package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.simulation.world.Reply;

/** Operations that failed late, in the history that a restore lost. */
class LostFailuresTest {
    private static final String REFUND = "/v1/checkouts/c/refunds/r";
    private static final String PAYOUT = "/v1/sellers/b/payouts/p";

    private final Shop shop = new Shop();

    enum Known {
        OPEN_IN_THE_BACKUP,
        SENT_AT_ONCE,
        SENT_ONCE_CAUGHT_UP,
        SENT_AFTER_THE_RESUME
    }

    @ParameterizedTest
    @EnumSource
    void aTransferReadsAsItDid(Known known) {
        loseFailedTransfers(known == Known.OPEN_IN_THE_BACKUP);
        if (known == Known.SENT_ONCE_CAUGHT_UP) {
            shop.steps.await("can_resume");
        } else if (known == Known.SENT_AFTER_THE_RESUME) {
            shop.steps.resume("{}");
        }

        assertThat(shop.refund("c", "a", 100).text("status")).isEqualTo("succeeded");
        assertThat(shop.payOut("b", "p", 5).text("status")).isEqualTo("returned");
        shop.steps.resume("{}");
        assertNothingMoved();
    }

    @Test
    void oneThatNobodySendsAgainCostsItsSellerNothing() {
        loseFailedTransfers(false);
        shop.steps.await("can_resume");
        shop.steps.book();
        shop.steps.resume("{}");

        assertNothingMoved();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRefundComesBackBehindTheOneThatReplacedIt(boolean isChargedBack) {
        String whole = "{\"seller\": \"a\", \"amount\": 1000}";
        sell();
        shop.backUp();
        shop.call("PUT", REFUND + "?wait=5", whole);
        shop.failLate(OperationType.REFUND);
        shop.call("PUT", REFUND + "2?wait=5", whole.replace("1000", "600"));
        if (isChargedBack) {
            shop.chargeBack("c");
        }
        List<Long> balances = List.of(shop.payable("a"), shop.payable("b"));
        shop.restoreAndPromote();
        shop.call("PUT", REFUND + "2?wait=5", whole.replace("1000", "600"));
        List<Reply> replies = new ArrayList<>();
        shop.world.client().insist("PUT", REFUND + "?wait=5", whole, replies::add);
        shop.steps.resume("{}");
        shop.world.time().passMs(5000);

        assertThat(replies).map(reply -> reply.text("status")).containsExactly("succeeded");
        assertThat(List.of(shop.payable("a"), shop.payable("b"))).isEqualTo(balances);
        assertThat(shop.call("PUT", REFUND + "3?wait=5", whole.replace("1000", "401"))
                        .text("reason"))
                .isEqualTo("exceeds_captured");
        if (!isChargedBack) {
            shop.assertBooksAgree();
        }
    }

    @Test
    void aCaptureInTheBackupIsUndoneByItsFailuresRow() {
        sell();
        shop.backUp();
        shop.failLate(OperationType.CAPTURE);
        shop.restoreAndPromote();
        shop.steps.resume("{}");

        assertThat(Math.min(shop.payable("a"), shop.payable("b"))).isZero();
    }

    @Test
    void soAreARefundAndAPayoutInTheBackup() {
        sell();
        shop.refund("c", "a", 100);
        shop.payOut("b", "p", 5);
        shop.backUp();
        shop.failLate(OperationType.REFUND);
        shop.failLate(OperationType.PAYOUT);
        shop.restoreAndPromote();
        shop.steps.resume("{}");

        assertNothingMoved();
    }

    private void sell() {
        shop.sell("c", "a", "b");
    }

    private void loseFailedTransfers(boolean areOpenInBackup) {
        sell();
        if (!areOpenInBackup) {
            shop.backUp();
        }
        shop.world
                .gateway()
                .setWeather(Weather.parse("{\"async\": 1, \"latency_ms\": {\"p50\": 20000, \"p99\": 20000}}"));
        shop.refund("c", "a", 100);
        shop.payOut("b", "p", 0);
        if (areOpenInBackup) {
            shop.backUp();
        }
        shop.world.time().passMs(120_000);
        shop.failLate(OperationType.REFUND);
        shop.failLate(OperationType.PAYOUT);
        assertThat(shop.call("GET", REFUND, "").text("status")).isEqualTo("succeeded");
        assertThat(shop.call("GET", PAYOUT, "").text("status")).isEqualTo("returned");
        shop.restoreAndPromote();
    }

    private void assertNothingMoved() {
        assertThat(shop.payable("a")).isEqualTo(1000);
        assertThat(shop.payable("b")).isEqualTo(1000);
        shop.assertBooksAgree();
        assertThat(shop.made(OperationType.REFUND)).isEmpty();
        assertThat(shop.made(OperationType.PAYOUT)).isEmpty();
    }
}
