package pay.tessaly.simulation.backup;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import pay.tessaly.simulation.world.Machine;

/** The 65 s in which the lost cluster's last request may not show yet. */
class WaitAfterPromotionTest {
    private final Shop shop = new Shop();

    @Test
    void newLeadersDoNotBeginItAgain() {
        shop.sell("c", "a");
        shop.backUp();
        shop.restore();
        long promotedMs = shop.world.time().nowMs();
        shop.steps.promote();
        shop.world.time().passMs(20_000);
        for (Machine machine : shop.world.machines()) {
            Runnable thaw = machine.freeze();
            shop.world.time().passMs(5000);
            thaw.run();
            shop.world.time().passMs(5000);
        }
        shop.steps.await("can_resume");

        assertThat(shop.world.time().nowMs() - promotedMs).isBetween(65_000L, 70_000L);
    }
}
