package pay.tessaly.cluster.archive.control;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Ancestry;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.archive.upload.ShardUploader;
import pay.tessaly.cluster.archive.upload.StoreCalls;
import pay.tessaly.cluster.archive.upload.Uplink;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.StandbySetting;

/**
 * Writes again the marks that a live cluster's take-overs have left, if the store loses or damages one. Without them the old nodes could
 * start again, or a second standby be promoted. It goes back through the ancestors for as long as a mark links two of them, which none
 * does after a backup's restore, or in a store that the archive has moved to since.
 */
final class MarkScrub {
    private static final Logger LOG = LoggerFactory.getLogger(MarkScrub.class);

    private final Loop loop;
    private final StoreCalls calls;
    private long dueMs = Long.MIN_VALUE;

    MarkScrub(Loop loop, Uplink uplink) {
        this.loop = loop;
        calls = uplink.calls(loop, () -> true);
    }

    void tick(Placement placement) {
        if (loop.nowMs() >= dueMs && !StandbySetting.isOn(placement)) {
            dueMs = Long.MAX_VALUE;
            check(Ancestry.of(placement).clusters(), () -> dueMs = loop.nowMs() + ShardUploader.BASE_EVERY_MS);
        }
    }

    private void check(List<Names> newestFirst, Runnable then) {
        if (newestFirst.size() < 2) {
            then.run();
            return;
        }
        Names heir = newestFirst.get(0);
        Names old = newestFirst.get(1);
        Runnable older = () -> check(newestFirst.subList(1, newestFirst.size()), then);
        Runnable mendSeal = () -> mend(old.sealed(), heir, older);
        Runnable mendAll = () -> mend(heir.predecessor(), old, () -> mend(old.successor(), heir, mendSeal));
        find(
                heir.predecessor(),
                predecessor -> find(old.successor(), successor -> {
                    boolean isLinked = predecessor.equals(Optional.of(old)) || successor.equals(Optional.of(heir));
                    (isLinked ? mendAll : then).run();
                }));
    }

    private void mend(String mark, Names named, Runnable then) {
        find(mark, found -> {
            if (found.isPresent()) {
                then.run();
            } else {
                LOG.warn("{} is missing from its store or damaged, so it is written", mark);
                calls.put(mark, new Mark(loop.wallMs(), named.clusterId()).toBytes(), then);
            }
        });
    }

    private void find(String mark, Consumer<Optional<Names>> then) {
        calls.getIfIntact(
                mark,
                found -> then.accept(found.map(
                        bytes -> new Names(Mark.read(new Decoder(bytes)).by()))));
    }
}
