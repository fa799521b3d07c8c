package pay.tessaly.cluster.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.io.FileDisk;
import pay.tessaly.cluster.store.Format;
import pay.tessaly.cluster.store.LogPosition;

class LossConsentTest {
    private static final LogPosition LEFT = new LogPosition(2, 40);

    private final List<String> names = new ArrayList<>();
    private int runs;
    private FileDisk disk;

    @BeforeEach
    void open(@TempDir Path folder) {
        disk = new FileDisk(folder);
    }

    private LossConsent start(String... given) {
        LossConsent consent = new LossConsent("run" + runs++);
        Host host = new Host(
                List.of(), (_, _, _) -> {}, disk, Runnable::run, () -> Runnable::run, () -> Runnable::run, _ -> {
                    throw new UnsupportedOperationException();
                });
        consent.redeem(host, List.of(given));
        return consent;
    }

    /** Shards 1 and 2 halt together, and shard 3 later. */
    private void halt() {
        LossConsent halted = start();
        halted.offer(1, LEFT, 0, names::add);
        halted.offer(2, LEFT, 100, names::add);
        halted.offer(3, LEFT, 101 + LossConsent.SAME_FAULT_MS, names::add);
    }

    private static List<Integer> accepted(LossConsent consent) {
        return List.of(1, 2, 3, 4).stream()
                .filter(shard -> LEFT.equals(consent.take(shard)))
                .toList();
    }

    @Test
    void aNameCoversNoShardThatWasLostAfterItsLine() {
        halt();
        assertThat(accepted(start(names.getFirst()))).containsExactly(1, 2);
    }

    @Test
    void theLastNameCoversAllThatWereLoggedOnceEach() {
        halt();
        LossConsent consent = start(names.getLast());
        assertThat(accepted(consent)).containsExactly(1, 2, 3);
        assertThat(accepted(consent)).isEmpty();
    }

    @Test
    void aNameCountsOnlyAtTheNextStart() {
        halt();
        start();
        assertThat(accepted(start(names.getLast()))).isEmpty();
    }

    @Test
    void theNameOfAnOlderReleaseSaysNothingOfShards() {
        Format.RUN.write(disk, "last-run", new Encoder().text("older"));
        assertThat(accepted(start("older"))).isEmpty();
    }
}
