package pay.tessaly.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.directory.Directory;
import pay.tessaly.cluster.directory.Founding;
import pay.tessaly.cluster.directory.Membership;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.host.Network;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.replica.Departure;
import pay.tessaly.cluster.replica.ForcedStart;
import pay.tessaly.cluster.replica.Inspection;
import pay.tessaly.cluster.replica.LineageCheck;
import pay.tessaly.cluster.replica.Replicas;
import pay.tessaly.cluster.route.Inbox;
import pay.tessaly.cluster.route.Letter;
import pay.tessaly.cluster.route.Mail;
import pay.tessaly.cluster.route.Malformed;
import pay.tessaly.cluster.route.Router;
import pay.tessaly.cluster.route.View;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.cluster.service.VersionedService;
import pay.tessaly.cluster.store.DamageCounts;
import pay.tessaly.cluster.store.Storage;
import pay.tessaly.cluster.survey.Survey;

/** One member of a cluster. It spreads its replicas over its lanes, and gets each letter to the lane that it is for. */
public final class Node {
    private static final Logger LOG = LoggerFactory.getLogger(Node.class);
    private static final int MAX_IMPORTS = 3;
    private static final String DISK_CHECK = "disk";
    private static final long DISK_CHECK_MS = 500;

    private final Member self;
    private final Network network;
    private final View view = new View();
    private final List<Lane> lanes = new ArrayList<>();
    private final List<Inbox> inboxes = new ArrayList<>();
    private final List<Replicas> replicas = new ArrayList<>();
    private final Departure departure = new Departure();
    private final Storage storage;
    private final LineageCheck lineage;
    private final Membership membership;
    private final ClusterClock clock;
    private final Readiness readiness;
    private final Survey survey;
    private final Replicas.Shared shared;
    private final Set<String> turnedAway = ConcurrentHashMap.newKeySet();

    /** A shard keeps its lane for as long as the node runs. */
    private final Map<Integer, Integer> laneOfShard = new ConcurrentHashMap<>();

    private Consumer<Letter> letterObserver = _ -> {};

    /** Reads the node's data. Nothing runs until {@link #start}. */
    public Node(NodeConfig config, Host host, Service.Factory services) {
        self = config.self();
        network = host.network();
        clock = new ClusterClock(host.loops().getFirst(), view.health());
        for (Loop loop : host.loops().stream().map(clock::on).toList()) {
            int index = lanes.size();
            Mail mail = new Mail(loop, view, (address, packet) -> send(index, address, packet));
            Lane lane = new Lane(index, loop, mail, new Router(index, loop, mail, view), view);
            lanes.add(lane);
            inboxes.add(new Inbox(loop, lane.router(), (from, letter) -> deliver(lane, from, letter)));
        }
        membership = new Membership(lanes.getFirst(), config, host, clock, departure::hasBegun, this::place);
        readiness = new Readiness(self, view, departure, host.loops().getFirst());
        survey = new Survey(lanes.getFirst(), self.name());
        storage = new Storage(host, config.logSegmentBytes(), self.name(), view);
        Loop first = lanes.getFirst().loop();
        Mail unchecked = new Mail(first, view, (address, packet) -> network.send(0, address, packet));
        lineage = new LineageCheck(first, unchecked, view, config, storage);
        Service.Factory all = (lane, shard, archive) -> shard.id() == Shard.DIRECTORY_ID
                ? new Directory(lane, placement -> lanes.getFirst().loop().execute(() -> membership.offer(placement)))
                : new VersionedService(
                        services.create(lane, shard, archive),
                        () -> view.placement().featureLevel());
        shared = new Replicas.Shared(
                self.name(), config.lossConsent(), storage, all, new Semaphore(MAX_IMPORTS), departure);
        lanes.forEach(lane -> replicas.add(new Replicas(lane, shared)));
    }

    public void start() {
        lanes.forEach(lane -> lane.loop().execute(replicas.get(lane.index())::start));
        Loop first = lanes.getFirst().loop();
        first.execute(lineage::start);
        first.execute(membership::start);
        first.execute(() -> first.every(DISK_CHECK_MS, this::checkDisk));
    }

    private void checkDisk() {
        if (storage.isNearlyFull()) {
            view.health().fail(DISK_CHECK, "this node's disk is nearly full");
        } else {
            view.health().pass(DISK_CHECK);
        }
    }

    private void place() {
        lineage.onPlacement();
        Set<Integer> onDisk = storage.unopened();
        for (Shard shard : view.placement().shards()) {
            if (!laneOfShard.containsKey(shard.id()) && (shard.involves(self.name()) || onDisk.contains(shard.id()))) {
                laneOfShard.put(shard.id(), isAsFounded(shard) ? agreedLane(shard) : emptiestLane(shard));
            }
        }
        laneOfShard.forEach((shard, lane) ->
                lanes.get(lane).loop().execute(() -> replicas.get(lane).place(shard)));
    }

    private static boolean isAsFounded(Shard shard) {
        return shard.move() == null && shard.seats().stream().allMatch(seat -> seat.epoch() == 1);
    }

    /** Deals out the shards of each preferred leader in turn. Like nodes agree on it, so their letters change no lanes. */
    private int agreedLane(Shard shard) {
        String leader = shard.seats().get(shard.preferred()).node();
        long before = view.placement().shards().subList(0, shard.id()).stream()
                .filter(other -> other.id() != Shard.DIRECTORY_ID
                        && other.seats().get(other.preferred()).node().equals(leader))
                .count();
        return Math.floorMod(before + leader.hashCode(), lanes.size());
    }

    /** Leaders cost far more than followers, so those of each kind are spread first. */
    private int emptiestLane(Shard shard) {
        long[] cost = new long[lanes.size()];
        laneOfShard.forEach((id, lane) -> {
            Shard other = view.placement().shard(id);
            if (other.involves(self.name()) && id != Shard.DIRECTORY_ID) {
                boolean sameKind = other.kind().equals(shard.kind());
                cost[lane] += 1 + (sameKind ? 1L << 16 : 0) + (sameKind && rank(other) == rank(shard) ? 1L << 32 : 0);
            }
        });
        return IntStream.range(0, cost.length)
                .boxed()
                .min(Comparator.comparingLong(lane -> cost[lane]))
                .orElseThrow();
    }

    private int rank(Shard shard) {
        return shard.succession().indexOf(shard.slotOf(self.name()));
    }

    private void send(int lane, String address, byte[] packet) {
        if (address.equals(self.address())) {
            receive(address, packet);
        } else if (lineage.allows(address)) {
            network.send(lane, address, packet);
        }
    }

    /** Takes a packet from the network, on any thread. */
    public void receive(String from, byte[] packet) {
        try {
            sort(from, packet);
        } catch (MalformedException wrong) {
            Malformed.dropped("a packet from " + from, wrong);
        }
    }

    private void sort(String from, byte[] packet) {
        Decoder in = new Decoder(packet);
        long theirs = in.number();
        long ours = storage.clusterId();
        if (theirs != View.NO_CLUSTER && ours != View.NO_CLUSTER && theirs != ours) {
            if (turnedAway.add(from)) {
                LOG.warn("the node at {} belongs to another cluster, and is turned away", from);
            }
            return;
        }
        boolean bothPlaced = theirs != View.NO_CLUSTER && view.hasPlacement();
        List<List<Letter>> byLane =
                lanes.stream().<List<Letter>>map(_ -> new ArrayList<>()).toList();
        while (in.remaining() > 0) {
            Letter letter = Letter.read(in);
            if (letter.type() == Letter.Type.LINEAGE
                    || ((bothPlaced || letter.type() == Letter.Type.GOSSIP) && lineage.allows(from))) {
                byLane.get(laneOf(letter)).add(letter);
            }
        }
        for (Lane lane : lanes) {
            List<Letter> letters = byLane.get(lane.index());
            if (!letters.isEmpty()) {
                Inbox inbox = inboxes.get(lane.index());
                lane.loop().execute(() -> inbox.accept(from, letters));
            }
        }
    }

    private int laneOf(Letter letter) {
        return switch (letter.type()) {
            case GOSSIP, SURVEY, LINEAGE -> 0;
            case ANSWER -> letter.target() % lanes.size();
            case WRITE, READ, FETCH, PEER -> laneOfShard.getOrDefault(letter.target(), 0);
        };
    }

    /** The observer sees each letter on its lane, just before it is delivered. It must be set before {@link #start}. */
    public void observeLetters(Consumer<Letter> observer) {
        letterObserver = observer;
    }

    private void deliver(Lane lane, String from, Letter letter) {
        letterObserver.accept(letter);
        if (letter.type() == Letter.Type.PEER && !clock.isChecked()) {
            // Taking no part in consensus keeps it from leading. The sender, at least, is there to tell the time.
            lanes.getFirst().loop().execute(() -> membership.ping(from));
            return;
        }
        switch (letter.type()) {
            case GOSSIP -> membership.receive(from, letter.body());
            case LINEAGE -> lineage.receive(from, letter.body());
            case SURVEY -> survey.receive(from, letter.body());
            case ANSWER -> lane.router().onAnswer(from, letter.body());
            case WRITE, READ, FETCH, PEER -> replicas.get(lane.index()).deliver(from, letter);
        }
    }

    /** Why this node shouldn't be sent requests, or empty if it should. */
    public String whyNotReady() {
        if (!view.hasPlacement() && storage.clusterId() != View.NO_CLUSTER && !turnedAway.isEmpty()) {
            return "this node's data folder holds shards of another cluster; give it its own folder, or an empty one";
        }
        return lineage.whyRefused().isEmpty() ? readiness.whyNot() : lineage.whyRefused();
    }

    /** The oldest build that this node talks to. */
    public FeatureLevel requiredLevel() {
        return view.hasPlacement() ? view.placement().level().required() : FeatureLevel.V0_2;
    }

    /** Clients are served only from then on. */
    public boolean isFounded() {
        return view.hasPlacement() && view.placement().isFounded();
    }

    /** See {@link Membership#found}. */
    public String found(Founding founding) {
        return membership.found(founding);
    }

    /** Starts handing its shards over, and having their silent replicas taken out. Returns whether the node may stop. */
    public boolean leave() {
        departure.begin();
        return view.replicas().values().stream().noneMatch(departure::waitsFor);
    }

    /** Whether, since the last call, a busy shard has been kept here so that its successor gets one at a time. */
    public boolean hasPacedLeaving() {
        return departure.takeHeldBack();
    }

    /** Null if this node has no loaded replica of the shard. The replica's lane must not run meanwhile. */
    public @Nullable Inspection inspect(int shard) {
        return replicas.get(laneOfShard.getOrDefault(shard, 0)).inspect(shard);
    }

    public Member self() {
        return self;
    }

    public DamageCounts damage() {
        return storage.damage();
    }

    public ForcedStart forcedStart() {
        return shared.lossConsent().forcedStart();
    }

    public Survey survey() {
        return survey;
    }

    public View view() {
        return view;
    }

    public List<Lane> lanes() {
        return Collections.unmodifiableList(lanes);
    }
}
