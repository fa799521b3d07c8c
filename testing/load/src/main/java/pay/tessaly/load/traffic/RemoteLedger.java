package pay.tessaly.load.traffic;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import pay.tessaly.http.Response;
import pay.tessaly.load.history.Accounts;
import pay.tessaly.load.history.JournalEntry;
import pay.tessaly.load.history.Ledger;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.history.Sink;
import pay.tessaly.load.history.Totals;
import tools.jackson.databind.JsonNode;

/** Reads the books through the public API, trying other nodes for a while when one fails. */
public final class RemoteLedger implements Ledger {
    private static final int PAGE_ENTRIES = 2000;
    private static final int MAX_OPEN_READS = 500;
    private static final long TIMEOUT_MS = 20_000;
    private static final long METRICS_TIMEOUT_MS = 5000;
    private static final Pattern PADDED = Pattern.compile("(?m)^tpay_padded_index_keys ([0-9.E]+)$");
    private static final long RETRY_MS = 300;

    private record Line(EventLoop loop, Connections connections) {}

    private record Answer(URI node, Response response) {}

    private final Nodes nodes;
    private final RunClock clock;
    private final Duration patience;
    private final List<Line> lines = new ArrayList<>();

    public RemoteLedger(Nodes nodes, RunClock clock, EventLoopGroup loops, Duration patience) {
        this.patience = patience;
        this.nodes = nodes;
        this.clock = clock;
        loops.forEach(_ -> {
            EventLoop loop = loops.next();
            lines.add(new Line(loop, new Connections(loop, nodes, 1)));
        });
    }

    @Override
    public String readJournal(int part, int parts, String after, Sink<JournalEntry> reader)
            throws IOException, InterruptedException {
        Timestamps timestamps = new Timestamps(clock);
        String cursor = after;
        // A cursor also says whose turn it is, so it can change and get no further.
        Set<String> used = new HashSet<>(List.of(after));
        long startUs = clock.nowUs();
        long lastOldEntryUs = startUs;
        while (true) {
            String target = "/v1/journal?part=" + part + "&parts=" + parts + "&limit=" + PAGE_ENTRIES
                    + (cursor.isEmpty() ? "" : "&after=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8));
            JournalPage page = await(target, get(target), body -> JournalPage.parse(body, timestamps));
            for (JournalEntry entry : page.entries()) {
                reader.accept(entry);
            }
            if (!page.more()) {
                return page.next();
            }
            if (!used.add(page.next())) {
                throw new IOException(target + " says there is more, but its cursor gets no further");
            }
            if (page.entries().stream().anyMatch(entry -> entry.postedUs() <= startUs + clock.skewUs())) {
                lastOldEntryUs = clock.nowUs();
            } else if (clock.nowUs() - lastOldEntryUs > patience.toMillis() * 1000) {
                if (page.entries().isEmpty()) {
                    throw new IOException(target + " says there is more, but gives no entries");
                }
                // Someone writes faster than this reads. The audit says so if that goes on.
                return page.next();
            }
            cursor = page.next();
        }
    }

    @Override
    public Map<String, Totals> trialBalance() throws IOException {
        String target = "/v1/trial-balance";
        return await(target, get(target), Json::trialBalance);
    }

    /** The era that a run's ids are new in. A release before 0.6 has none. */
    public String era() throws IOException {
        String target = "/v1/era";
        CompletableFuture<Answer> read = get(target);
        return read.join().response().status() == 404
                ? ""
                : await(
                        target,
                        read,
                        body -> Json.MAPPER.readTree(body).required("era").stringValue());
    }

    /** Whether the cluster calls a provider through a built-in connector. A release before 0.5 has no list of gateways. */
    public boolean hasConnector() {
        return get("/v1/gateways").join().response().bodyText().contains(Destinations.BUILT_IN);
    }

    /**
     * Waits until the cluster has booked all that its provider lists by now, which includes the fees.
     *
     * @return what is wrong with its reconciliation, or empty
     */
    public String awaitReconciled() throws IOException, InterruptedException {
        String target = "/v1/reconciliation?refresh=true";
        long askedUs = clock.nowUs();
        while (true) {
            JsonNode status = await(target, get(target), Json.MAPPER::readTree);
            long waitedMs = (clock.nowUs() - askedUs) / 1000;
            if (status.path("at_rest").asBoolean(false)
                    && status.path("lag_ms").asLong(Long.MAX_VALUE) < waitedMs
                    && status.path("totals_match").asBoolean(false)
                    && status.path("open_breaks").asLong(1) == 0) {
                return "";
            } else if (waitedMs > patience.toMillis()) {
                return "reconciliation is still " + status;
            }
            Thread.sleep(RETRY_MS);
        }
    }

    /** The most that `tpay age` has added to the indexes of any node that answers. */
    public long paddedKeys() {
        Connections connections = lines.getFirst().connections();
        return IntStream.range(0, nodes.count())
                .mapToObj(node -> askOnce(node, then -> connections.get(node, "/metrics", METRICS_TIMEOUT_MS, then)))
                .toList()
                .stream()
                .flatMap(answer ->
                        PADDED.matcher(answer.join().response().bodyText()).results())
                .mapToLong(found -> (long) Double.parseDouble(found.group(1)))
                .max()
                .orElse(0);
    }

    /** Has the cluster make a key for checkouts, and returns its secret once every node takes it. */
    public String makeShopKey(String name) throws IOException, InterruptedException {
        Line line = lines.getFirst();
        byte[] body = ("{\"scope\":\"checkout\",\"name\":\"" + name + "\"}").getBytes(StandardCharsets.UTF_8);
        String key = await(
                "/v1/keys",
                askOnce(0, then -> line.connections().administer(0, "POST", "/v1/keys", body, "0", then)),
                made -> Json.MAPPER.readTree(made).required("key").stringValue());
        Connections shop = new Connections(
                line.loop(),
                new Nodes(IntStream.range(0, nodes.count()).mapToObj(nodes::url).toList(), key),
                1);
        long giveUpUs = clock.nowUs() + patience.toMillis() * 1000;
        for (int each = 0; each < nodes.count(); each++) {
            int node = each;
            while (askOnce(node, then -> shop.get(node, "/v1/checkouts/" + name, TIMEOUT_MS, then))
                            .join()
                            .response()
                            .status()
                    != 404) {
                if (clock.nowUs() > giveUpUs) {
                    throw new IOException(nodes.url(node) + " doesn't take the new key " + name);
                }
                Thread.sleep(RETRY_MS);
            }
        }
        return key;
    }

    private CompletableFuture<Answer> askOnce(int node, Consumer<Consumer<Response>> request) {
        CompletableFuture<Answer> result = new CompletableFuture<>();
        lines.getFirst()
                .loop()
                .execute(() -> request.accept(response -> result.complete(new Answer(nodes.url(node), response))));
        return result;
    }

    @Override
    public List<Totals> totals(List<Account> accounts) throws IOException {
        return getAll(
                accounts.stream()
                        .map(account -> Accounts.path(account.name(), account.currency()))
                        .toList(),
                Json::account);
    }

    @Override
    public List<String> statuses(List<String> checkouts) throws IOException {
        return getAll(
                checkouts.stream().map(id -> "/v1/checkouts/" + id).toList(),
                body -> Json.MAPPER.readTree(body).required("status").stringValue());
    }

    private <T> List<T> getAll(List<String> targets, Function<byte[], T> parser) throws IOException {
        List<CompletableFuture<Answer>> reads = new ArrayList<>();
        List<T> answers = new ArrayList<>();
        for (int index = 0; index < targets.size(); index++) {
            while (reads.size() < Math.min(targets.size(), index + MAX_OPEN_READS)) {
                reads.add(get(targets.get(reads.size())));
            }
            answers.add(await(targets.get(index), reads.get(index), parser));
        }
        return answers;
    }

    private static <T> T await(String target, CompletableFuture<Answer> read, Function<byte[], T> parser)
            throws IOException {
        Answer last = read.join();
        Response response = last.response();
        if (response.status() != 200) {
            throw new IOException(target + " got " + (response.status() == 0 ? "no answer" : Client.quote(response))
                    + ", last at " + last.node());
        }
        try {
            return parser.apply(response.body());
        } catch (RuntimeException e) {
            throw new IOException(target + " had a bad answer: " + e.getMessage(), e);
        }
    }

    private CompletableFuture<Answer> get(String target) {
        CompletableFuture<Answer> result = new CompletableFuture<>();
        Line line = lines.get(ThreadLocalRandom.current().nextInt(lines.size()));
        long giveUpUs = clock.nowUs() + patience.toMillis() * 1000;
        line.loop().execute(() -> attempt(line, target, giveUpUs, result));
        return result;
    }

    private void attempt(Line line, String target, long giveUpUs, CompletableFuture<Answer> result) {
        int node = nodes.pick(ThreadLocalRandom.current(), Nodes.NONE);
        line.connections().get(node, target, TIMEOUT_MS, response -> {
            boolean mayHelp = Connections.isRefused(response) || !Connections.isDefinite(response);
            if (mayHelp && clock.nowUs() < giveUpUs) {
                line.loop().schedule(() -> attempt(line, target, giveUpUs, result), RETRY_MS, TimeUnit.MILLISECONDS);
            } else {
                result.complete(new Answer(nodes.url(node), response));
            }
        });
    }
}
