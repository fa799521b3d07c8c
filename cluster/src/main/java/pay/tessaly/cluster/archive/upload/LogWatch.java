package pay.tessaly.cluster.archive.upload;

import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import pay.tessaly.cluster.archive.layout.LogObject;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.host.Loop;

/** Notices that the store has lost objects of this node's log, as one does that goes back in time. It runs on the first reactor. */
final class LogWatch {
    private static final long PAUSE_MS = 2000;

    private final Loop loop;
    private final StoreCalls calls;
    private final Names.Epoch epoch;
    private final Consumer<String> onLoss;

    /** The last object that was looked for. Each look starts with it again. */
    private long from;

    private long dueMs = Long.MIN_VALUE;

    LogWatch(Loop loop, StoreCalls calls, Names.Epoch epoch, Consumer<String> onLoss) {
        this.loop = loop;
        this.calls = calls;
        this.epoch = epoch;
        this.onLoss = onLoss;
    }

    /** @param unstored the first object that the store has yet to take */
    void tick(LogObject.Name unstored) {
        if (loop.nowMs() < dueMs || from >= unstored.number()) {
            return;
        }
        dueMs = Long.MAX_VALUE;
        long page = from / LogObject.PAGE_OBJECTS;
        long upTo = Math.min(unstored.number(), (page + 1) * LogObject.PAGE_OBJECTS);
        calls.list(epoch.page(unstored.run(), page), from == 0 ? "" : Names.digits(from - 1), listing -> {
            Set<Long> listed = Set.copyOf(Names.numbersIn(listing));
            LongStream.range(from, upTo)
                    .filter(number -> !listed.contains(number))
                    .max()
                    .ifPresentOrElse(
                            number -> confirm(new LogObject.Name(unstored.run(), number).in(epoch), upTo),
                            () -> goOnFrom(Math.min(upTo, unstored.number() - 1)));
        });
    }

    /** A listing may be wrong. */
    private void confirm(String unlisted, long next) {
        calls.getIfIntact(unlisted, found -> {
            if (found.isEmpty()) {
                onLoss.accept(unlisted);
            }
            goOnFrom(next);
        });
    }

    /** A look ends with its page. A pause there would leave it ever further behind a busy log. */
    private void goOnFrom(long number) {
        boolean isNewPage = number > from && number % LogObject.PAGE_OBJECTS == 0;
        from = number;
        dueMs = loop.nowMs() + (isNewPage ? 0 : PAUSE_MS);
    }
}
