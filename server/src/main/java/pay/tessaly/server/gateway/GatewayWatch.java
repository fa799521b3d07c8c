package pay.tessaly.server.gateway;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.directory.DirectoryCommand;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.http.Response;

/**
 * Holds one node to its cluster's {@link GatewayTerms}. It keeps the node from calling a new address until that has
 * proved to be the old gateway, and gives the cluster the marks and the key lifetime that it lacks.
 */
public final class GatewayWatch {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayWatch.class);
    private static final long TICK_MS = 1000;
    private static final int TICKS_PER_WARNING = 30;

    /** About this many nodes offer the cluster a missing setting at each tick, however many there are. */
    private static final int OFFERS_PER_TICK = 3;

    private final GatewayTerms terms;
    private final Lane lane;
    private final List<Settlements> feeds;
    private final Set<Integer> proved = ConcurrentHashMap.newKeySet();
    private long ticks;

    /** @param feeds one for each gateway, on this lane */
    public GatewayWatch(GatewayTerms terms, Lane lane, List<Settlements> feeds) {
        this.terms = terms;
        this.lane = lane;
        this.feeds = feeds;
    }

    public GatewayWatch start() {
        lane.loop().execute(() -> lane.loop().every(TICK_MS, this::tick));
        return this;
    }

    /** Any lane may call it, once the node has a placement. */
    public HttpGateway.Endpoint guard(int place, Lane caller, HttpGateway.Endpoint endpoint) {
        if (terms.proofOf(place, caller.view().placement().settings()) == GatewayTerms.Proof.NONE_NEEDED) {
            return endpoint;
        }
        return (request, timeoutMs, then) -> {
            if (proved.contains(place)) {
                endpoint.send(request, timeoutMs, then);
            } else {
                caller.loop().execute(() -> then.accept(Response.NO_ANSWER));
            }
        };
    }

    private void tick() {
        if (!lane.view().hasPlacement() || !lane.view().placement().isFounded()) {
            return;
        }
        Placement placement = lane.view().placement();
        Map<String, String> settings = placement.settings();
        boolean offers = lane.loop().random().nextInt(placement.members().size()) < OFFERS_PER_TICK;
        long agreedMs = GatewayTerms.agreedKeyTtlMs(terms.keyTtlMs(), settings);
        if (ticks == 0 && agreedMs < terms.keyTtlMs()) {
            LOG.warn("another node was given a shorter --gateway-key-ttl, so this one uses {} s too", agreedMs / 1000);
        }
        if ((offers || ticks == 0) && !Long.toString(agreedMs).equals(settings.get(GatewayTerms.KEY_TTL))) {
            configure(GatewayTerms.KEY_TTL, Long.toString(agreedMs));
        }
        for (int place = 0; place < feeds.size(); place++) {
            attend(place, settings, offers);
        }
        ticks++;
    }

    private void attend(int place, Map<String, String> settings, boolean offers) {
        String mark = GatewayTerms.mark(place, settings);
        switch (terms.proofOf(place, settings)) {
            case NONE_NEEDED -> {
                if (mark == null && offers) {
                    readMark(place, found -> {
                        if (!found.isEmpty()) {
                            configure(GatewayTerms.markSetting(place), found);
                        }
                    });
                }
            }
            case BY_MARK -> {
                if (!proved.contains(place)) {
                    readMark(place, found -> prove(place, found.equals(mark), settings));
                }
            }
            case IMPOSSIBLE -> {
                if (ticks % TICKS_PER_WARNING == 0) {
                    LOG.error(
                            "this node makes no call to {}: no payment has settled at {} yet, so nothing shows that they are one gateway",
                            terms.addresses().get(place),
                            terms.founded(settings).get(place));
                }
            }
        }
    }

    /** Throwing stops the node, whose shards then go to nodes that have the right gateway. */
    private void prove(int place, boolean isSame, Map<String, String> settings) {
        if (!isSame) {
            throw new IllegalArgumentException(
                    "--gateway %s has another settlement feed than %s, which the cluster was founded with; it could move money twice"
                            .formatted(
                                    terms.addresses().get(place),
                                    terms.founded(settings).get(place)));
        }
        proved.add(place);
    }

    /** It gives an empty mark for an empty feed, and no answer if the feed can't be read. */
    private void readMark(int place, Consumer<String> then) {
        Consumer<String> failed = why -> LOG.debug("the feed of gateway {} can't be read: {}", place, why);
        feeds.get(place)
                .read(
                        0,
                        1,
                        rows -> {
                            try {
                                then.accept(
                                        rows.hasNext() ? rows.next().movement().id() : "");
                            } catch (MalformedException wrong) {
                                failed.accept(String.valueOf(wrong.getMessage()));
                            }
                        },
                        failed);
    }

    private void configure(String name, String value) {
        var command = new DirectoryCommand.Configure(lane.loop().random().nextLong(), name, value);
        lane.router().write(Shard.DIRECTORY_ID, command, _ -> {});
    }
}
