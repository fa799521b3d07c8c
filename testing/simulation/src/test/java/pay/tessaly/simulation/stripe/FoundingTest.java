package pay.tessaly.simulation.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Shape;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.JsonNode;

/** The books begin right, whatever goes on at Stripe while the cluster is founded. */
class FoundingTest {
    private static final String ORDER = """
        {"shopper": "u", "currency": "USD", "payment_method": "pm_card_visa", "legs": [{"seller": "s", "amount": 900}]}""";

    /** What the order leaves after Stripe's fee. */
    private static final long NET = 844;

    private final Timeline time = new Timeline(1, null);
    private final World world =
            new World(time, Shape.small(time).withNodes(3, 0).withReplicas(3, 3).withShards(1, 1));
    private long otherDollars;
    private boolean isInUse = true;

    @BeforeEach
    void playStripe() {
        world.gateway().playStripe();
    }

    private void move(String currency, long amount) {
        String json = "{\"currency\": \"%s\", \"amount\": %d}".formatted(currency, amount);
        assertThat(world.gateway().control("POST", "/sim/bank-transfers", json).status())
                .isLessThan(300);
        otherDollars += currency.equals("USD") ? amount : 0;
    }

    private void keepMoving() {
        if (isInUse) {
            move("USD", 5000);
            time.afterMs(200, this::keepMoving);
        }
    }

    private void foundAndSell() {
        world.found();
        world.client().await("PUT", "/v1/checkouts/c?wait=9", ORDER);
    }

    private void refreshFor(int seconds) {
        for (int second = 0; second < seconds; second++) {
            world.client().get("/v1/reconciliation?refresh=true");
            time.passMs(1000);
        }
    }

    private long clearing(String currency) {
        JsonNode shown = world.client().get("/v1/accounts/gateway:clearing?currency=" + currency);
        return shown.path("debits").asLong(0) - shown.path("credits").asLong(0);
    }

    @ParameterizedTest
    @CsvSource({"60000, 0, 2", "60000, 5000, 2", "20000, 5000, 60"})
    void aDateThatIsAheadHidesNoTransaction(long aheadMs, long earlier, int lastsS) {
        if (earlier > 0) {
            move("USD", earlier);
        }
        world.gateway().setDateErrorMs(aheadMs);
        foundAndSell();
        world.gateway().control("POST", "/sim/chargebacks", "{\"count\": 1}");
        refreshFor(lastsS);
        world.gateway().setDateErrorMs(0);
        refreshFor(40);
        assertThat(world.client()
                        .get("/v1/checkouts/c")
                        .at("/legs/0/charged_back")
                        .asLong(0))
                .isEqualTo(900);
        assertThat(clearing("USD")).isEqualTo(earlier + NET - 900 - 1500);
    }

    @Test
    void earlierMoneyCountsInEveryCurrency() {
        world.gateway().setTerms("{\"currencies\": [\"usd\", \"chf\"]}");
        move("CHF", 7000);
        time.passMs(5000);
        foundAndSell();
        refreshFor(15);
        assertThat(clearing("CHF")).isEqualTo(7000);
    }

    @Test
    void aReserveThatIsHeldBeforeTheCheckIsNoCorrection() {
        world.gateway().setTerms("{\"reserve_bps\": 1000}");
        move("USD", 7000);
        time.passMs(5000);
        foundAndSell();
        refreshFor(15);
        assertThat(clearing("USD")).isEqualTo(7000 + NET);
    }

    private void foundWhileInUse() {
        world.gateway().setTerms("{\"late_rows\": 1, \"late_row_ms\": 3000}");
        keepMoving();
        time.passMs(5000);
        foundAndSell();
        refreshFor(10);
    }

    private void restart() {
        world.machines().forEach(Machine::kill);
        world.machines().forEach(Machine::start);
    }

    @Test
    void anAccountInUseIsRightAfterItsFirstPause() {
        foundWhileInUse();
        restart();
        isInUse = false;
        refreshFor(30);
        assertThat(clearing("USD")).isEqualTo(otherDollars + NET);
        restart();
        refreshFor(30);
        assertThat(clearing("USD")).isEqualTo(otherDollars + NET);
    }

    @Test
    @ExpectedToFail(value = "opening-balance-is-off", withExceptions = AssertionError.class)
    void andBeforeIt() {
        foundWhileInUse();
        isInUse = false;
        // These keep the balance moving, and are too small to hide a transfer of the founding.
        for (int second = 0; second < 20; second++) {
            move("USD", 1);
            refreshFor(1);
        }
        assertThat(clearing("USD")).isBetween(otherDollars + NET - 20, otherDollars + NET);
    }
}
