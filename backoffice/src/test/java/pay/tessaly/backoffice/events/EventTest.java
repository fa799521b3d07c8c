package pay.tessaly.backoffice.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;
import pay.tessaly.money.saga.Stored;

/** What the id of a late fact's event is made from. */
class EventTest {
    @Test
    void isWhatRelease03Used() {
        assertThat(nameOf("c", "one")).isEqualTo("!late:op");
    }

    @Test
    @ExpectedToFail(value = "old-backup-renames-late-fact-events", withExceptions = AssertionError.class)
    void alsoWithSeveralGateways() {
        assertThat(nameOf("c", "one,two")).isEqualTo("!late:op");
    }

    @Test
    void tellsTheFactsOfSeveralGatewaysApart() {
        assertThat(nameOf("c", "one,two")).isNotEqualTo(nameOf("d", "one,two"));
    }

    private static String nameOf(String checkout, String gateways) {
        var booked = new Booked(new Movement("op", Movement.Type.CHARGEBACK, "USD", 5, "capture"), checkout, "s");
        byte[] fact = new LateFact(1, 0, 1, booked, 0, "", false).toBytes();
        return new Event(Stored.LATE_FACT, "!late@" + checkout + ":op", fact)
                .named(Map.of("gateways", gateways))
                .key();
    }
}
