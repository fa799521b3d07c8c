package pay.tessaly.cli.settlement;

import static pay.tessaly.cli.remote.Remote.fields;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.remote.Remote;
import tools.jackson.databind.JsonNode;

/** Reads a period of the journal in a few shares at once. One reader would spend its time waiting and parsing in turn. */
public final class JournalShares {
    private static final int SHARES = 4;

    /** Each reader holds a page, at about 3 KB an entry. */
    private static final int PAGE_ENTRIES = 2000;

    private final Remote remote;
    private final @Nullable Instant from;
    private final @Nullable Instant to;
    private final String[] cursors = new String[SHARES];

    /** Null leaves that end of the period open. */
    public JournalShares(Remote remote, @Nullable Instant from, @Nullable Instant to) {
        this.remote = remote;
        this.from = from;
        this.to = to;
        Arrays.fill(cursors, "");
    }

    /** Gives the entries that it hasn't given yet, one at a time. */
    public void readOn(Consumer<JsonNode> each) throws InterruptedException {
        List<Callable<Void>> readers = IntStream.range(0, SHARES)
                .<Callable<Void>>mapToObj(share -> () -> {
                    read(share, each);
                    return null;
                })
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(SHARES)) {
            for (Future<Void> reader : threads.invokeAll(readers)) {
                reader.get();
            }
        } catch (ExecutionException failed) {
            throw failed.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(failed);
        }
    }

    private void read(int share, Consumer<JsonNode> each) throws InterruptedException {
        JsonNode page;
        do {
            page = remote.get(
                    "/v1/journal",
                    fields(
                            "from",
                            from,
                            "to",
                            to,
                            "parts",
                            SHARES,
                            "part",
                            share,
                            "limit",
                            PAGE_ENTRIES,
                            "after",
                            cursors[share]));
            synchronized (this) {
                page.path("entries").forEach(each);
            }
            cursors[share] = page.path("next").asString();
        } while (page.path("more").asBoolean());
    }
}
