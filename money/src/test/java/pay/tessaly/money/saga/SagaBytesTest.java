package pay.tessaly.money.saga;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.money.ledger.Desk;
import pay.tessaly.money.payout.Payout;

class SagaBytesTest {
    private static Sagas<Payout> empty() {
        return new Sagas<>(new Desk(), Stored.PAYOUT, Payout::read);
    }

    @Test
    void aPayoutCountsForItsGatewayAfterAMoveAndARestart() {
        Sagas<Payout> sagas = empty();
        var payout = new Payout("ann", "p", "USD", 100, Origin.UNKNOWN.at(GatewayNumber.of(2)), 0);
        sagas.add(payout, Effects.NONE);
        assertThat(sagas.bytes().at(1)).isEqualTo(payout.mostBytes());

        ((OneStepSaga) payout).changeGateway(GatewayNumber.of(3));
        sagas.changed(payout, Effects.NONE);
        assertThat(sagas.bytes().at(1)).isZero();
        assertThat(sagas.bytes().at(2)).isEqualTo(payout.mostBytes());

        Sagas<Payout> restarted = empty();
        restarted.load(new Decoder(sagas.toBytes()));
        assertThat(restarted.bytes().at(2)).isEqualTo(payout.mostBytes());
    }
}
