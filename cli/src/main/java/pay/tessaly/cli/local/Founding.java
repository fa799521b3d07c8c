package pay.tessaly.cli.local;

import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient.Answer;
import pay.tessaly.cluster.placement.Shard;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Founds a cluster and waits until it serves. All of its waits share one deadline. */
public final class Founding {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(5);

    private final Duration timeout;
    private final Runnable checkStillPossible;
    private final Consumer<String> progress;
    private final long startNanos = System.nanoTime();
    private long lastProgressNanos = startNanos;

    /** Counts that are left out are chosen by the cluster. */
    public record Shape(
            int nodes,
            @Nullable Integer checkoutShards,
            @Nullable Integer ledgerShards,
            @Nullable Integer replicas,
            @Nullable Integer directoryReplicas) {
        public static final Shape SMALLEST = new Shape(Shard.MIN_REPLICAS, null, null);

        public Shape {
            if (nodes < Shard.MIN_REPLICAS) {
                throw CommandFailure.misuse("--nodes must be at least 3, since each shard has three replicas");
            }
            check("--replicas", replicas, nodes);
            check("--directory-replicas", directoryReplicas, nodes);
        }

        public Shape(int nodes, @Nullable Integer checkoutShards, @Nullable Integer ledgerShards) {
            this(nodes, checkoutShards, ledgerShards, null, null);
        }

        /** For runs whose figures must stay comparable, whatever the number of nodes. */
        public Shape withThreeReplicasUnlessGiven() {
            return replicas != null
                    ? this
                    : new Shape(nodes, checkoutShards, ledgerShards, Shard.MIN_REPLICAS, directoryReplicas);
        }

        /** As many nodes as replicas, three unless given. */
        public static Shape fullyReplicated(@Nullable Integer replicas) {
            int nodes = replicas == null ? Shard.MIN_REPLICAS : Math.max(replicas, Shard.MIN_REPLICAS);
            return new Shape(nodes, null, null, replicas, null);
        }

        private static void check(String option, @Nullable Integer count, int nodes) {
            if (count != null && count != Shard.MIN_REPLICAS && count != Shard.MAX_REPLICAS) {
                throw CommandFailure.misuse(option + " must be 3 or 5, not " + count);
            }
            if (count != null && count > nodes) {
                throw CommandFailure.misuse(option + " " + count + " needs --nodes " + count + " or more");
            }
        }

        ObjectNode json() {
            ObjectNode body = JsonMapper.shared().createObjectNode().put("nodes", nodes);
            if (checkoutShards != null) {
                body.put("checkout_shards", checkoutShards);
            }
            if (ledgerShards != null) {
                body.put("ledger_shards", ledgerShards);
            }
            if (replicas != null) {
                body.put("replicas", replicas);
            }
            if (directoryReplicas != null) {
                body.put("directory_replicas", directoryReplicas);
            }
            return body;
        }
    }

    public record Outcome(boolean created, String cluster, Survival survival) {}

    public interface Call {
        Answer send() throws InterruptedException;
    }

    /** {@code checkStillPossible} runs between attempts, and throws to give up early. */
    public Founding(Duration timeout, Runnable checkStillPossible, Consumer<String> progress) {
        this.timeout = timeout;
        this.checkStillPossible = checkStillPossible;
        this.progress = progress;
    }

    /**
     * For a cluster whose gateway is simulated, so that an earlier one does no harm.
     *
     * @param awaitsArchive whether a new cluster is to take no work until its archive is on
     * @param isThisBuild false if the nodes may be of a release that looks for no earlier cluster, and refuses the field
     */
    Outcome initLocal(AdminClient node, Shape shape, boolean awaitsArchive, boolean isThisBuild)
            throws InterruptedException {
        ObjectNode body = shape.json().put("await_archive", awaitsArchive);
        return init(node, isThisBuild ? body.put("ignore_earlier_cluster", true) : body);
    }

    /** @param archiveUrl if there is one, a new cluster takes no work until its archive is on */
    public Outcome init(AdminClient node, Shape shape, @Nullable String archiveUrl, boolean ignoresEarlier)
            throws InterruptedException {
        ObjectNode body = shape.json();
        if (archiveUrl != null) {
            body.put("await_archive", true).put("archive_url", archiveUrl);
        }
        return init(node, ignoresEarlier ? body.put("ignore_earlier_cluster", true) : body);
    }

    private Outcome init(AdminClient node, ObjectNode body) throws InterruptedException {
        JsonNode answer = retry(() -> node.send("POST", "/v1/cluster/init", body.toString()))
                .json();
        if (!answer.path("created").isBoolean()) {
            throw new CommandFailure("the answer to init didn't come from a Tessaly Pay node");
        }
        return new Outcome(
                answer.path("created").asBoolean(), answer.path("cluster").asString(), new Survival(answer));
    }

    public void awaitReady(AdminClient node) throws InterruptedException {
        retry(() -> node.get("/readyz"));
    }

    void awaitGateway(AdminClient simulator) throws InterruptedException {
        retry(() -> simulator.get("/sim/stats"));
    }

    public Answer retry(Call call) throws InterruptedException {
        while (true) {
            Answer answer = call.send();
            if (answer.isOk()) {
                return answer;
            }
            if (!answer.isRetriable()) {
                throw new CommandFailure("refused with status " + answer.status() + ": " + answer.detail());
            }
            checkStillPossible.run();
            long nowNanos = System.nanoTime();
            if (nowNanos - startNanos > timeout.toNanos()) {
                throw new CommandFailure("gave up after " + timeout.toSeconds() + " s: " + answer.detail());
            }
            if (nowNanos - lastProgressNanos > PROGRESS_EVERY.toNanos()) {
                lastProgressNanos = nowNanos;
                progress.accept("Waiting: " + answer.detail());
            }
            Thread.sleep(POLL);
        }
    }
}
