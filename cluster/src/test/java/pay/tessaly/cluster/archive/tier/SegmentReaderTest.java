package pay.tessaly.cluster.archive.tier;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.placement.Tiering;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.store.StoredSegments;

class SegmentReaderTest {
    private static final int BYTES = 1000;

    private final List<CompletableFuture<Optional<byte[]>>> unanswered = new ArrayList<>();

    @Test
    void theCallOfASilentStoreKeepsNothingThatTheSpareHasGiven() {
        ObjectStore silent = answering(() -> {
            unanswered.add(new CompletableFuture<>());
            return unanswered.getLast();
        });
        ObjectStore spare = answering(() -> CompletableFuture.completedFuture(Optional.of(new byte[BYTES])));
        var reader = new SegmentReader(url -> url.equals("/spare") ? spare : silent, viewWithASpare());

        WeakReference<byte[]> given =
                new WeakReference<>(reader.read(new StoredSegments.Part(1, 100, 100 + BYTES, 100, 100 + BYTES))
                        .join());
        System.gc();

        assertThat(given.refersTo(null)).as("collected").isTrue();
        assertThat(unanswered).isNotEmpty();
    }

    private static View viewWithASpare() {
        var archive = new ArchiveSetting(1, 1, ArchiveSetting.Stage.ON, ArchiveSetting.SEGMENT_BYTES, "/archive");
        View view = new View();
        view.adopt(new Placement(
                1,
                1,
                true,
                List.of(),
                List.of(),
                Setting.together(ArchiveSetting.SETTING.to(archive), Tiering.SPARE_STORE.to("/spare"))));
        return view;
    }

    private static ObjectStore answering(Supplier<CompletableFuture<Optional<byte[]>>> read) {
        return (ObjectStore) Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> read.get());
    }
}
