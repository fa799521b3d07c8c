package pay.tessaly.cluster.archive.control;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.cluster.archive.layout.Mark;
import pay.tessaly.cluster.archive.layout.Names;
import pay.tessaly.cluster.gather.ScatterGather;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.host.StoreException;
import pay.tessaly.cluster.placement.ArchiveSetting;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Tests a store before the cluster depends on it. One node writes a new object, which the store must refuse a second time. Every member must then read that one
 * in its {@link StoreTrial}. A path that each node has on its own disk would otherwise pass for a shared folder.
 */
public final class StoreCheck implements NodeReports.Question {
    /** Within the time for which a client waits. */
    private static final long DEADLINE_MS = 4000;

    private static final long PAUSE_MS = 100;

    /** @param mayPass whether it is only a silence, which asking again may end */
    public record Obstacle(String detail, boolean mayPass) {}

    private final Reactor reactor;
    private final Loop loop;
    private final String self;
    private final int segmentBytes;
    private final Function<String, ObjectStore> stores;
    private final ScatterGather scatterGather;

    /** A slow store's trial outlasts one round of the question, so the next round is given the same. */
    private String triedProbe = "";

    private CompletableFuture<String> trial = CompletableFuture.completedFuture("");

    StoreCheck(
            Reactor first,
            String self,
            int segmentBytes,
            Function<String, ObjectStore> stores,
            ScatterGather scatterGather) {
        reactor = first;
        loop = first.loop();
        this.self = self;
        this.segmentBytes = segmentBytes;
        this.stores = stores;
        this.scatterGather = scatterGather;
    }

    void open(String url, @Nullable String apartFrom, Consumer<@Nullable Obstacle> then) {
        ObjectStore store;
        try {
            store = stores.apply(url);
        } catch (IllegalArgumentException wrong) {
            then.accept(new Obstacle(String.valueOf(wrong.getMessage()), false));
            return;
        }
        new Opening(url, apartFrom, store, then).start();
    }

    void listClusters(String url, Consumer<List<String>> then, Consumer<String> failed) {
        try {
            ObjectStore.then(
                    stores.apply(url).list(""),
                    loop,
                    top -> then.accept(
                            Names.clustersIn(top).stream().map(Names::root).toList()),
                    failure -> failed.accept(String.valueOf(failure.getMessage())));
        } catch (IllegalArgumentException wrong) {
            failed.accept(String.valueOf(wrong.getMessage()));
        }
    }

    private Names names() {
        return new Names(reactor.view().clusterId());
    }

    private byte[] mark() {
        return new Mark(loop.wallMs(), reactor.view().clusterId()).toBytes();
    }

    @Override
    public String name() {
        return "archive-check";
    }

    @Override
    public List<Part<NodeReports>> parts(Decoder question) {
        String url = question.text();
        String probe = question.text();
        String writer = question.text();
        return List.of(then -> {
            Consumer<String> report =
                    problem -> then.accept(NodeReports.of(new NodeReports.Report(self, "", problem, 0, List.of())));
            if (!probe.equals(triedProbe)) {
                triedProbe = probe;
                trial = new StoreTrial(stores.apply(url), url, names())
                        .run(writer, probe, names().probe(loop.random().nextLong()));
            }
            ObjectStore.then(trial, loop, report, failure -> report.accept(String.valueOf(failure.getMessage())));
        });
    }

    /** One that stays is a few bytes. */
    private static void discard(ObjectStore store, String probe) {
        var _ = store.delete(probe);
    }

    private final class Opening {
        private final String url;
        private final @Nullable String apartFrom;
        private final ObjectStore store;
        private final Consumer<@Nullable Obstacle> then;
        private final String probe = names().probe(loop.random().nextLong());
        private final Set<String> unheard = new TreeSet<>();
        private boolean isOpened;
        private boolean over;

        Opening(String url, @Nullable String apartFrom, ObjectStore store, Consumer<@Nullable Obstacle> then) {
            this.url = url;
            this.apartFrom = apartFrom;
            this.store = store;
            this.then = then;
        }

        void start() {
            loop.schedule(
                    DEADLINE_MS,
                    () -> finish(
                            isOpened
                                    ? null
                                    : new Obstacle(
                                            unheard.isEmpty()
                                                    ? "the store at " + url + " doesn't answer"
                                                    : "no answer from " + String.join(", ", unheard)
                                                            + ". Every member must be running," + " and reach " + url
                                                            + "; start or remove one that is down",
                                            true)));
            store.startAfresh("");
            byte[] mark = mark();
            ObjectStore.then(
                    store.putIfAbsent(probe, mark).thenCompose(_ -> store.putIfAbsent(probe, mark)),
                    loop,
                    this::onSecondWrite,
                    this::fail);
        }

        private void onSecondWrite(boolean isWritten) {
            if (isWritten) {
                finish(obstacleOn(self, ObjectStore.IGNORES_CONDITIONS));
            } else {
                ObjectStore.then(store.list(names().epochs()), loop, this::onEpochs, this::fail);
            }
        }

        /** A cluster keeps its id when it accepts a loss, and a restore would mix its two histories. */
        private void onEpochs(List<String> listing) {
            ArchiveSetting last = ArchiveSetting.latest(reactor.view().newest());
            if (!names().epochsAfter(last == null ? 0 : last.epoch(), listing).isEmpty()) {
                finish(new Obstacle(
                        url
                                + " has an archive of history that this cluster has lost since; name an empty store or folder",
                        false));
            } else {
                reactor.view().newest().members().forEach(member -> unheard.add(member.name()));
                lookInOtherStore();
                ask();
            }
        }

        /** A link, a second mount or another host name leads to the same objects. Nothing waits for this, since that store may be lost. */
        private void lookInOtherStore() {
            if (apartFrom != null) {
                var same = new Obstacle(
                        url + " and " + apartFrom + " are one store, and evicted history needs two", false);
                ObjectStore.then(
                        stores.apply(apartFrom).get(probe), loop, found -> found.ifPresent(_ -> finish(same)), _ -> {});
            }
        }

        private void ask() {
            if (!over) {
                scatterGather.ask(
                        StoreCheck.this, out -> out.text(url).text(probe).text(self), result -> hear(result.answer()));
            }
        }

        private void hear(NodeReports reports) {
            for (NodeReports.Report report : reports.all()) {
                unheard.remove(report.node());
                if (!report.problem().isEmpty()) {
                    finish(obstacleOn(report.node(), report.problem()));
                }
            }
            if (!unheard.isEmpty()) {
                loop.schedule(PAUSE_MS, this::ask);
            } else if (!over) {
                ObjectStore.then(store.put(names().opened(), mark()), loop, _ -> tryLargeWrite(), this::fail);
            }
        }

        /** A proxy may limit their size. One that is only slow is no obstacle. */
        private void tryLargeWrite() {
            isOpened = true;
            byte[] noise = new byte[segmentBytes];
            loop.random().nextBytes(noise);
            ObjectStore.then(
                    store.put(probe, noise).thenRun(() -> discard(store, probe)), loop, _ -> finish(null), this::fail);
        }

        private void fail(StoreException failure) {
            finish(obstacleOn(self, String.valueOf(failure.getMessage())));
        }

        private static Obstacle obstacleOn(String node, String problem) {
            return new Obstacle("the node " + node + " can't use the archive: " + problem, false);
        }

        private void finish(@Nullable Obstacle obstacle) {
            if (!over) {
                over = true;
                discard(store, probe);
                then.accept(obstacle);
            }
        }
    }
}
