package pay.tessaly.cluster.replica;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.ReplicaStatus;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.route.MessageBatcher;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.store.Lineage;
import pay.tessaly.cluster.store.Storage;

/**
 * Keeps a node apart from those whose data has the cluster's id but another history: a drill's copy, or a folder from
 * before an accepted loss. Raft can't tell, since terms and indexes repeat in a copy, and nor can gossip, which follows
 * the highest version.
 *
 * <p>A folder changes only while its node is down. So a node that starts from one passes no packet to or from the peers
 * of its shards until each has compared {@link Lineage}s with it. Its placement may be a stranger's too, so it keeps away
 * from all other nodes until one has a placement that is at least as new. Two folders from one copy agree with each other, so
 * nodes that have only just started also yield to a stranger that has been serving. It runs on reactor 0.
 */
public final class LineageCheck {
    private static final Logger LOG = LoggerFactory.getLogger(LineageCheck.class);
    private static final long TICK_MS = 100;

    /** An empty node believes any placement, so peers that could object get this long to do so. */
    private static final long OBJECTIONS_MS = 2000;

    private static final long SHOW_ALL_EVERY_MS = 3000;

    private static final String REFUSAL = """
            this node's data folder has another history than its peers': it is from a copy of the cluster that ran on its \
            own, or from before a loss was accepted. Nothing in it is deleted. Give the node its own folder, or an empty one""";

    private static final String OUTRANKED = """
            this node's data folder has another history than a node that has been serving, and no node that has been \
            serving shares it. Nothing is deleted. If the folder is from a copy of the cluster, give this node its own, or an \
            empty one. If the other node's is the wrong one, stop that node and restart this one""";

    private enum Verdict {
        /** It has some of the same shards, and they agree. */
        SAME,
        NOTHING_IN_COMMON,
        /** It has no placement. */
        EMPTY,
        STRANGER
    }

    /**
     * @param conflict in an answer, whether the question conflicted with all that the answerer knows
     * @param hasServed takes no bytes unless it is true
     */
    private record Proof(
            boolean isAnswer,
            long nonce,
            boolean conflict,
            long version,
            Map<Integer, Lineage> shards,
            boolean hasServed)
            implements Encodable {
        @Override
        public void write(Encoder out) {
            out.flag(isAnswer).number(nonce).flag(conflict).number(version);
            out.list(shards.entrySet(), (each, to) -> each.getValue().write(to.number(each.getKey())));
            if (hasServed) {
                out.flag(true);
            }
        }

        static Proof read(Decoder in) {
            return new Proof(
                    in.flag(),
                    in.number(),
                    in.flag(),
                    in.number(),
                    in.list(from -> Map.entry(from.count(), Lineage.read(from))).stream()
                            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first)),
                    in.remaining() > 0 && in.flag());
        }
    }

    private final Loop loop;
    private final MessageBatcher messageBatcher;
    private final View view;
    private final Member self;
    private final List<String> seeds;
    private final Map<Integer, Lineage> own;
    private final Map<String, Verdict> verdicts = new ConcurrentHashMap<>();
    private final Map<String, Map<Integer, Lineage>> shown = new ConcurrentHashMap<>();
    private final Set<String> unansweredPeers = ConcurrentHashMap.newKeySet();
    private final Set<String> toAsk = ConcurrentHashMap.newKeySet();
    private final Set<String> serving = new TreeSet<>();
    private final long nonce;
    private final long startedMs;
    private long shownAllMs;
    private boolean awaitsPlacement;
    private boolean toldOfRefusal;

    /** Whether some replica has been current in this run. */
    private boolean hasServed;

    /** Whether this folder may yet turn out to be the stranger. */
    private boolean onProbation;

    private volatile boolean placementIsOld = true;
    private volatile boolean teachesEmptyNodes;
    private volatile boolean refused;
    private volatile boolean outranked;
    private volatile boolean allowsAll = true;

    /** @param messageBatcher sends even what {@link #allows} would hold back */
    public LineageCheck(
            Loop loop, MessageBatcher messageBatcher, View view, Member self, List<String> seeds, Storage storage) {
        this.loop = loop;
        this.messageBatcher = messageBatcher;
        this.view = view;
        this.self = self;
        this.seeds = seeds;
        own = storage.lineages();
        nonce = loop.random().nextLong();
        startedMs = loop.nowMs();
        shownAllMs = startedMs;
        awaitsPlacement = view.hasPlacement() || !own.isEmpty();
        onProbation = awaitsPlacement;
        onPlacement();
    }

    /** Before any replica follows it. Only the first counts, which a folder that lost its own gets from a peer. */
    public void onPlacement() {
        if (!awaitsPlacement || !view.hasPlacement()) {
            return;
        }
        awaitsPlacement = false;
        Placement placement = view.placement();
        if (placement.featureLevel().atLeast(FeatureLevel.V0_3)) {
            placement.shards().stream()
                    .filter(shard -> shard.involves(self.name()))
                    .forEach(shard -> IntStream.range(0, shard.replicas())
                            .filter(replicaId -> !shard.node(replicaId).equals(self.name()))
                            .forEach(replicaId -> unansweredPeers.add(placement.address(shard.id(), replicaId))));
            toAsk.addAll(unansweredPeers);
            toAsk.addAll(seeds);
            placementIsOld = false;
            allowsAll = false;
        } else {
            onProbation = false;
        }
    }

    public void start() {
        tick();
        loop.every(TICK_MS, this::tick);
    }

    /** Whether packets may pass to or from another node. If not, it is asked again. Any thread may call it. */
    public boolean allows(String address) {
        if (allowsAll || address.equals(self.address())) {
            return true;
        }
        boolean allowed = !refused
                && switch (verdicts.get(address)) {
                    case null -> placementIsOld && !unansweredPeers.contains(address);
                    case SAME -> true;
                    case NOTHING_IN_COMMON -> placementIsOld;
                    case EMPTY -> placementIsOld || teachesEmptyNodes;
                    case STRANGER -> false;
                };
        if (!allowed) {
            toAsk.add(address);
        }
        return allowed;
    }

    /** Whether two other nodes have shown this one that they are of one history. Any thread may call it. */
    boolean vouchesFor(String one, String other) {
        Map<Integer, Lineage> ofOne = shown.get(one);
        Map<Integer, Lineage> ofOther = shown.get(other);
        return ofOne != null
                && ofOther != null
                && ofOne.entrySet().stream()
                        .allMatch(each -> !ofOther.containsKey(each.getKey())
                                || each.getValue().isProvedSameAs(ofOther.get(each.getKey())));
    }

    /** Empty unless this node's folder is the one that doesn't belong. */
    public String whyRefused() {
        return !refused ? "" : outranked ? OUTRANKED : REFUSAL;
    }

    private void tick() {
        hasServed = hasServed
                || view.replicas().values().stream().anyMatch(each -> each.state() == ReplicaStatus.State.CURRENT);
        if (allowsAll) {
            return;
        }
        decide();
        toAsk.remove(self.address());
        for (String address : new TreeSet<>(toAsk)) {
            toAsk.remove(address);
            send(address, new Proof(false, nonce, false, version(), recent(own), hasServed));
        }
        showAllIfWaiting();
    }

    /** A peer that must pass reports on can't compare this node's recent samples with those of one that is far behind. */
    private void showAllIfWaiting() {
        boolean isDue = loop.nowMs() - shownAllMs >= SHOW_ALL_EVERY_MS
                && !unansweredPeers.isEmpty()
                && view.replicas().values().stream()
                        .anyMatch(each -> each.state() == ReplicaStatus.State.WAITING_FOR_PEERS);
        if (isDue) {
            shownAllMs = loop.nowMs();
            new TreeSet<>(shown.keySet())
                    .forEach(address ->
                            send(address, new Proof(false, nonce, false, version(), new TreeMap<>(own), hasServed)));
        }
    }

    private static Map<Integer, Lineage> recent(Map<Integer, Lineage> whole) {
        Map<Integer, Lineage> recent = new TreeMap<>(whole);
        recent.replaceAll((_, lineage) -> lineage.recent());
        return recent;
    }

    public void receive(String from, Decoder message) {
        Proof theirs = Proof.read(message);
        Map<Integer, Lineage> shared = new TreeMap<>(own);
        shared.keySet().retainAll(theirs.shards.keySet());
        boolean conflict = theirs.conflict
                || shared.entrySet().stream()
                        .anyMatch(each ->
                                each.getValue().conflictsWith(requireNonNull(theirs.shards.get(each.getKey()))));
        if (!theirs.isAnswer) {
            send(from, new Proof(true, theirs.nonce, conflict, version(), recent(shared), hasServed));
        } else if (theirs.nonce != nonce) {
            return;
        }
        shown.put(from, theirs.shards);
        if (theirs.hasServed) {
            serving.add(from);
        } else {
            serving.remove(from);
        }
        if (conflict) {
            if (verdicts.put(from, Verdict.STRANGER) != Verdict.STRANGER) {
                LOG.error("the node at {} has this cluster's id but another history, and is turned away", from);
            }
        } else if (theirs.isAnswer) {
            Verdict unrelated = theirs.version == 0 ? Verdict.EMPTY : Verdict.NOTHING_IN_COMMON;
            verdicts.put(from, shared.isEmpty() ? unrelated : Verdict.SAME);
            unansweredPeers.remove(from);
            placementIsOld = placementIsOld || theirs.version >= version();
        }
        decide();
    }

    private void decide() {
        long strangers =
                verdicts.values().stream().filter(Verdict.STRANGER::equals).count();
        boolean agreesWithAll = strangers == 0 && placementIsOld && unansweredPeers.isEmpty();
        onProbation &= !verdicts.containsValue(Verdict.SAME) && (awaitsPlacement || !agreesWithAll);
        outranked = !hasServed && !onProbation && isServedBy(Verdict.STRANGER) && !isServedBy(Verdict.SAME);
        refused = outranked || (onProbation && strangers > 0);
        teachesEmptyNodes = strangers == 0 && (unansweredPeers.isEmpty() || loop.nowMs() - startedMs > OBJECTIONS_MS);
        allowsAll = agreesWithAll;
        if (refused && !toldOfRefusal && (strangers > 1 || loop.nowMs() - startedMs > OBJECTIONS_MS)) {
            toldOfRefusal = true;
            LOG.error(whyRefused());
        }
    }

    private boolean isServedBy(Verdict verdict) {
        return serving.stream().anyMatch(address -> verdicts.get(address) == verdict);
    }

    private long version() {
        return view.hasPlacement() ? view.placement().version() : 0;
    }

    private void send(String address, Proof proof) {
        messageBatcher.send(address, Message.Type.LINEAGE, 0, proof);
    }
}
