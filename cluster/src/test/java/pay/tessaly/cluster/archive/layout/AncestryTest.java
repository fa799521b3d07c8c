package pay.tessaly.cluster.archive.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.RestorePoint;

class AncestryTest {
    private final Placement first = cluster(1, Map.of());
    private final Placement second = restored(first, 2, Map.of(1, 900L, 2, 900L));
    private final Ancestry ofThird = Ancestry.of(restored(second, 3, Map.of(1, 2000L, 2, 500L, 3, 700L)));

    @Test
    void anAncestorSharesOnlyWhatEveryRestoreSinceHasKept() {
        assertThat(ofThird.ownersOf(1)).containsExactly(owner(3, Long.MAX_VALUE), owner(2, 2000), owner(1, 900));
        assertThat(ofThird.ownersOf(2)).containsExactly(owner(3, Long.MAX_VALUE), owner(2, 500), owner(1, 500));
        assertThat(owner(1, 900).shares(new Segment.Name(1, 800, 901))).isFalse();
    }

    @Test
    void noneSharesAShardThatWasSplitOffLater() {
        assertThat(ofThird.ownersOf(3)).containsExactly(owner(3, Long.MAX_VALUE), owner(2, 700));
        assertThat(ofThird.ownersOf(4)).containsExactly(owner(3, Long.MAX_VALUE));
    }

    private static Ancestry.Owner owner(long id, long sharedUpTo) {
        return new Ancestry.Owner(new Names(id), sharedUpTo);
    }

    private static Placement restored(Placement old, long id, Map<Integer, Long> historyEnds) {
        Map<String, String> settings = new TreeMap<>(old.settings());
        new RestorePoint(old.clusterId(), 0, historyEnds).addTo(old, settings);
        return cluster(id, settings);
    }

    private static Placement cluster(long id, Map<String, String> settings) {
        return new Placement(id, 1, true, List.of(), List.of(), settings);
    }
}
