package pay.tessaly.api.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Scope;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cluster.Node;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.gather.Topic;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.metrics.NodeMeters;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Response;

/**
 * The overviews of the last half hour. The nodes that host the directory each record all of them, since they are few and
 * some always survive. If each node kept only its own figures, its death would take its share out of the past.
 */
public final class OverviewHistory implements Topic<OverviewHistory.Recorded> {
    private static final long EVERY_MS = 10_000;
    private static final long KEPT_MS = 1_800_000;

    /**
     * @param overviews as JSON, by their times
     * @param consoles the URLs of the nodes that answered, by their names
     */
    record Recorded(NavigableMap<Long, String> overviews, Map<String, String> consoles) implements Encodable {
        @Override
        public void write(Encoder out) {
            out.list(
                    overviews.entrySet(), (each, to) -> to.number(each.getKey()).text(each.getValue()));
            out.list(consoles.entrySet(), (each, to) -> to.text(each.getKey()).text(each.getValue()));
        }
    }

    private final Reactor reactor;
    private final ScatterGather scatterGather;
    private final String self;
    private final StallWatch stalls;
    private final Overview overview;
    private final Recorded own = nothing();

    public OverviewHistory(Node node, NodeMeters meters) {
        reactor = node.reactors().getFirst();
        scatterGather = node.scatterGather();
        self = node.self().name();
        stalls = new StallWatch(reactor.loop());
        overview = new Overview(node, meters, stalls);
        scatterGather.offer(this);
    }

    Overview present() {
        return overview;
    }

    /** @param url where a browser finds this node */
    public void start(String url) {
        reactor.loop().execute(() -> {
            own.consoles.put(self, url);
            stalls.start();
            recordNext();
        });
    }

    /** All recorders ask at the same moment, so that each rate covers the whole time since the last. */
    private void recordNext() {
        long nowMs = reactor.loop().wallMs();
        long dueMs = Math.ceilDiv(nowMs + EVERY_MS / 2, EVERY_MS) * EVERY_MS;
        reactor.loop().schedule(dueMs - nowMs, () -> {
            recordNext();
            own.overviews.keySet().removeIf(atMs -> atMs < dueMs - KEPT_MS || atMs > dueMs);
            if (recorders().contains(self)) {
                overview.gather(Overview.Books.UNKNOWN, json -> {
                    if (stalls.recoveryLeftMs() == 0) {
                        own.overviews.put(dueMs, new String(json, UTF_8));
                    }
                });
            }
        });
    }

    private List<String> recorders() {
        return reactor.view().hasPlacement() && reactor.view().newest().isFounded()
                ? reactor.view().newest().shard(Shard.DIRECTORY_ID).assignments().stream()
                        .map(Shard.ReplicaAssignment::node)
                        .toList()
                : List.of();
    }

    void serve(Exchange exchange) {
        reactor.loop()
                .execute(() -> scatterGather.ask(
                        this,
                        _ -> {},
                        recorders(),
                        result -> exchange.resume(() -> exchange.respond(show(
                                exchange.key().scope() == Scope.SUPPORT
                                        ? new Recorded(new TreeMap<>(), result.answer().consoles)
                                        : result.answer())))));
    }

    private static Response show(Recorded all) {
        String consoles = Json.MAPPER.writeValueAsString(all.consoles.entrySet().stream()
                .map(each -> new TreeMap<>(Map.of("node", each.getKey(), "url", each.getValue())))
                .toList());
        String json =
                "{\"consoles\":" + consoles + ",\"overviews\":[" + String.join(",", all.overviews.values()) + "]}";
        return new Response(200, Headers.JSON, json.getBytes(UTF_8));
    }

    @Override
    public String name() {
        return "overviews";
    }

    @Override
    public List<Part<Recorded>> parts(Decoder question) {
        return List.of(then -> then.accept(own));
    }

    @Override
    public Recorded nothing() {
        return new Recorded(new TreeMap<>(), new TreeMap<>());
    }

    @Override
    public Recorded merge(Recorded sum, Recorded other, Decoder question) {
        other.overviews.forEach((atMs, json) -> sum.overviews.merge(atMs, json, OverviewHistory::fuller));
        sum.consoles.putAll(other.consoles);
        return sum;
    }

    /** A recorder that was cut off found all the others silent. */
    private static String fuller(String one, String other) {
        return silentIn(other) < silentIn(one) ? other : one;
    }

    private static int silentIn(String overview) {
        return Json.MAPPER.readTree(overview).at("/cluster/silent_nodes").size();
    }

    @Override
    public Recorded read(Decoder answer) {
        Recorded read = nothing();
        for (int left = answer.count(); left > 0; left--) {
            read.overviews.put(answer.number(), answer.text());
        }
        for (int left = answer.count(); left > 0; left--) {
            read.consoles.put(answer.text(), answer.text());
        }
        return read;
    }
}
