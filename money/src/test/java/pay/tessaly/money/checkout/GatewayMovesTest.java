package pay.tessaly.money.checkout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.Requester;

class GatewayMovesTest {
    private static final PaymentMethod FIRST = new PaymentMethod(0, "tok");
    private static final PaymentMethod SECOND = new PaymentMethod(1, "other");

    private final Shop shop = new Shop();

    private void submit(String id, boolean oneCapture, PaymentMethod... methods) {
        shop.upgrade(FeatureLevel.LATEST);
        Order order = Shop.order(false, Split.whole(700), Split.whole(300)).withMethods(List.of(methods));
        shop.apply(new CheckoutCommand.Submit(
                id, order, new Origin(FIRST.gateway(), Requester.UNKNOWN), false, oneCapture));
    }

    /** A deposed leader's capture could land at the first gateway after the next leader has moved the order. */
    @Test
    void onlyAnOrderThatCannotMoveIsCapturedBeforeItsHoldCommits() {
        submit("stays", false, FIRST);
        submit("may-move", false, FIRST, SECOND);

        assertThat(shop.checkout("stays").mayCaptureEarly(FeatureLevel.LATEST)).isTrue();
        assertThat(shop.checkout("may-move").mayCaptureEarly(FeatureLevel.LATEST))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMovedOrderIsCapturedAsItsNewGatewayAllows(boolean allowsOnlyOne) {
        submit("c", !allowsOnlyOne, FIRST, SECOND);
        shop.apply(new CheckoutCommand.FailOver(shop.openCalls().getFirst().ref(), SECOND.gateway(), allowsOnlyOne));
        shop.settle(shop.openCalls().getFirst(), Outcome.Result.SUCCEEDED);

        assertThat(shop.checkout("c").gateway()).isEqualTo(GatewayNumber.of(2));
        assertThat(shop.openCalls())
                .extracting(GatewayCall::amount)
                .isEqualTo(allowsOnlyOne ? List.of(1000L) : List.of(700L, 300L));
    }
}
