package pay.tessaly.cluster.archive.layout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Pieces;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.LogItem;
import pay.tessaly.cluster.store.LogPosition;

class LayoutTest {
    private final Names names = new Names(123_456_789);
    private final Names.Epoch epoch = names.epoch(2);

    private static List<String> listing(String... objects) {
        return Stream.of(objects)
                .map(name -> name.substring(name.lastIndexOf('/') + 1))
                .sorted()
                .toList();
    }

    @Test
    void namesReadBack() {
        var segment = new Segment.Name(12, 17, 1 << 22);

        assertThat(Segment.Name.allIn(listing(segment.in(names)), 12)).containsExactly(segment);
        assertThat(Names.numbersIn(listing(epoch.pages(-7), epoch.pages(300)))).containsExactly(300L, -7L);
        assertThat(Names.clustersIn(listing(names.root(), "lost+found", "Thumbs.db")))
                .containsExactly(names);
    }

    @Test
    void aShardsNewestBaseIsListedLast() {
        var oldest = new Base.Name(1, 9, new LogObject.Name(-1, 500));
        var later = new Base.Name(1, 16, new LogObject.Name(5, 9));
        var idle = new Base.Name(1, 16, new LogObject.Name(5, 16));

        assertThat(Base.Name.allIn(listing(idle.in(epoch), oldest.in(epoch), later.in(epoch)), 1))
                .containsExactly(oldest, later, idle);
    }

    @Test
    void objectsReadBack() {
        var position = new LogPosition(3, 40);
        var base = new Base(
                new Lineage(List.of(), position),
                Pieces.of(new byte[] {1}),
                new Segment(20, new byte[] {2, 3}),
                OptionalLong.of(20));
        var log = new LogObject(
                1_800_000_000_000L,
                9,
                9,
                List.of(new LogObject.Counted(5, new LogPosition(3, 39))),
                List.of(new LogObject.Entry(5, new LogItem(position, new byte[] {4}))),
                true);

        assertThat(Base.read(new Decoder(base.toBytes())))
                .usingRecursiveComparison()
                .withEqualsForType((one, other) -> Arrays.equals(one.toBytes(), other.toBytes()), Pieces.class)
                .isEqualTo(base);
        assertThat(base.historyEnd()).isEqualTo(22);
        assertThat(LogObject.read(new Decoder(log.toBytes())))
                .usingRecursiveComparison()
                .isEqualTo(log);
    }

    @Test
    void aRestoredClusterDoesNotTakeOverTheSetting() {
        var setting = new ArchiveSetting(1, 1, ArchiveSetting.Stage.ON, 4096, "/mnt/pay archive");
        Map<String, String> settings = ArchiveSetting.SETTING.to(setting);

        assertThat(ArchiveSetting.of(new Placement(1, 1, true, List.of(), List.of(), settings)))
                .isEqualTo(setting);
        assertThat(ArchiveSetting.of(new Placement(2, 1, true, List.of(), List.of(), settings)))
                .isNull();
    }
}
