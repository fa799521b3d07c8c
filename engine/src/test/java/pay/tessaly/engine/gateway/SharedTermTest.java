package pay.tessaly.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Member;

/** The term here is a key's lifetime, so less is weaker. */
class SharedTermTest {
    private final Map<String, String> settings = new HashMap<>();
    private final Map<String, SharedTerm<Long>> nodes = new TreeMap<>();

    @BeforeEach
    void found() {
        List.of("a", "b", "c").forEach(name -> start(name, 100));
    }

    private void start(String name, long own) {
        nodes.put(name, new GatewaySettings(List.of("gateway"), own, false).keyTtl());
        run();
    }

    private void run() {
        List<Member> members = nodes.keySet().stream()
                .map(name -> new Member(name, name, "", List.of(), 1, Member.State.ACTIVE))
                .toList();
        for (int second = 0; second < 3; second++) {
            nodes.forEach((name, term) -> {
                settings.putAll(term.changes(name, members, settings, true));
                settings.values().removeIf(String::isEmpty);
            });
        }
    }

    private long agreed() {
        return GatewaySettings.agreedKeyTtlMs(Long.MAX_VALUE, settings);
    }

    @Test
    void nodesThatAgreeStoreOneSetting() {
        assertThat(settings).hasSize(1);
        assertThat(agreed()).isEqualTo(100);
    }

    @Test
    void aWeakerTermOutlastsTheOthersRestartsAndTheLossOfItsNode() {
        start("a", 40);
        start("b", 100);
        assertThat(agreed()).isEqualTo(40);

        nodes.remove("a");
        start("d", 100);
        assertThat(agreed()).isEqualTo(40);
    }

    @Test
    void aStrongerTermHoldsOnceEveryNodeHasRestartedWithIt() {
        start("a", 900);
        start("b", 800);
        assertThat(agreed()).isEqualTo(100);

        start("c", 900);
        assertThat(agreed()).isEqualTo(800);
    }

    @Test
    void restartsFromBeforeAWeakeningDoNotUndoIt() {
        List.of("a", "b", "c").forEach(name -> start(name, 900));
        start("a", 40);

        start("a", 900);
        assertThat(agreed()).isEqualTo(40);
        nodes.remove("a");
        run();
        assertThat(agreed()).isEqualTo(40);

        List.of("b", "c").forEach(name -> start(name, 900));
        assertThat(agreed()).isEqualTo(900);
    }

    @Test
    void norDoThoseFromBeforeTheLossOfItsNode() {
        start("a", 40);
        start("b", 100);
        start("c", 100);

        nodes.remove("a");
        run();

        assertThat(agreed()).isEqualTo(40);
    }

    @Test
    void aWriteThatCrossedAWeakerOneIsMended() {
        start("a", 40);

        settings.putAll(GatewaySettings.KEY_TTL.to(100L));
        run();

        assertThat(agreed()).isEqualTo(40);
    }
}
