package pay.tessaly.cluster.directory;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.config.NodeConfig;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.health.SlownessChecks;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Dismissal;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.host.Network;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.ClusterSettings;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.SettingsLease;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.route.Message;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.cluster.store.FolderState;
import pay.tessaly.cluster.store.Format;

/**
 * Keeps one node's placement up to date, and tells the directory that the node is alive. Placements spread between a
 * few {@link GossipPeers} of each node, so neither the directory nor an idle node does more in a larger cluster. It
 * runs on reactor 0.
 */
public final class Membership {
    static final long TICK_MS = 500;

    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final String FILE = "node";
    private static final int TICKS_PER_SEED_GREETING = 10;

    /** Every node's sample is silent as it starts, which is no reason to connect to others. */
    private static final int TICKS_BEFORE_POLLS = 6;

    /** Longer than a cluster's DNS usually remembers where a name led. */
    private static final long SUPPLANTED_MS = 40_000;

    private final Reactor reactor;
    private final Member self;
    private final List<String> seeds;
    private final ClusterSettings clusterSettings;
    private final FeatureLevel newestLevel;
    private final Disk disk;
    private final Network network;
    private final Executor worker;
    private final Runnable onChange;
    private final Lobby lobby;
    private final Heartbeats heartbeats;
    private final PlacementHistory placementHistory = new PlacementHistory();

    private final PeerMonitor monitor;
    private final CutOffWatch cutOff;
    private final ClockPoller clocks;
    private final LeaseRenewal renewal;
    private final DiskNews diskNews;
    private final HeapNews heapNews;
    private final SettingsReach reach;
    private final DirectoryLocator locator;
    private final FolderWitness folders;
    private GossipPeers peers;

    /** The newest placement that is saved. The view has it with the locator's corrections. */
    private @Nullable Placement saved;

    private long ticksWithPings;
    private long stepsWalked;
    private long askedForVersion;
    private boolean hasPolledHosts;

    public Membership(
            Reactor reactor,
            NodeConfig config,
            Host host,
            ClusterClock clock,
            SlownessChecks slowness,
            BooleanSupplier leaving,
            Runnable onChange) {
        this.reactor = reactor;
        self = config.self();
        seeds = config.seeds();
        clusterSettings = config.clusterSettings();
        newestLevel = config.newestLevel();
        this.disk = host.disk();
        network = host.network();
        this.worker = host.workers().get();
        this.onChange = onChange;
        lobby = new Lobby(reactor.loop(), self, newestLevel, this::send);

        monitor = new PeerMonitor(reactor.loop(), clock, reactor.view().health(), slowness);
        clocks = new ClockPoller(reactor.loop(), clock);
        diskNews = new DiskNews(reactor, self.name(), this::send);
        heapNews = new HeapNews(reactor, self, config.heapBytes(), this::send);
        renewal = new LeaseRenewal(reactor.loop(), reactor.view().settings());
        reach = new SettingsReach(reactor, self, this::ping);
        folders = new FolderWitness(reactor, self.name(), disk, worker, this::send);
        locator = new DirectoryLocator(reactor.loop(), self, seeds, this::send);
        Tenure tenure = new Tenure(self.name(), disk, worker);
        heartbeats = new Heartbeats(
                reactor, self, newestLevel, clusterSettings, leaving, renewal, tenure, this::takeSightings);
        peers = new GossipPeers(List.of(self.address()), 0);
        cutOff = new CutOffWatch(reactor.loop(), reactor.view(), () -> peers.sample(), this::wideSample, this::ping);
        Decoder file = Format.NODE.read(disk, FILE);
        if (file != null) {
            String name = file.text();
            if (!name.equals(self.name())) {
                throw new IllegalArgumentException(
                        "the data folder belongs to the node " + name + ", not to " + self.name());
            }
            saved = Placement.read(file);
            tenure.resume(saved);
            reactor.view().adopt(saved);
            clusterSettings.check(saved.settings());
            learn(saved);
        }
    }

    /** For a tool that works on a folder while no node does. */
    public static @Nullable Placement savedIn(Disk disk) {
        Decoder file = Format.NODE.read(disk, FILE);
        return file == null ? null : Placement.read(file.skipText());
    }

    public void start() {
        if (saved != null) {
            follow(saved);
            heartbeats.start();
        }
        tick();
        reactor.loop().every(TICK_MS, this::tick);
    }

    private void tick() {
        if (network.supplantedMs() > SUPPLANTED_MS) {
            throw new Dismissal("this node's peers reach another live node at its address, " + self.address()
                    + "; give this one its own address, --name and data folder");
        }
        placementHistory.tick();
        askedForVersion = 0;
        if (saved == null) {
            greet(seeds);
            lobby.tick();
            return;
        }
        peers.sample().forEach(this::ping);
        cutOff.onPinged();
        diskNews.announceShards();
        heapNews.tick();
        folders.tick(peers.sample());
        ticksWithPings++;
        clocks.tick(peers).forEach(this::ping);
        monitor.tick(peers.sample());
        renewByPeers();
        pollDirectoryHosts();
        watchIsolation();
        if (locator.tick(saved, heartbeats.isAnswered())) {
            follow(saved);
        }
        if (!heartbeats.isAnswered()) {
            ping(peers.walk(++stepsWalked));
            // After a long absence, all the members that it knew may be gone.
            if (stepsWalked % TICKS_PER_SEED_GREETING == 1) {
                greet(seeds);
            }
        } else if (renewal.trailsDirectory()) {
            Placement placement = reactor.view().newest();
            int replicas = placement.shard(Shard.DIRECTORY_ID).replicas();
            ping(placement.address(Shard.DIRECTORY_ID, reactor.loop().random().nextInt(replicas)));
        }
    }

    /** A node that isn't listed goes by the directory alone, since {@link SettingsReach} doesn't know of it. */
    private void renewByPeers() {
        boolean isListed = saved != null && reactor.view().newest().member(self.name()) != null;
        renewal.onMajority(isListed ? monitor.majorityAskedMs(peers.sample()) : OptionalLong.empty());
    }

    /** While the directory is silent, its nodes are asked as often as it would be. It commits nothing without most of them. */
    private void pollDirectoryHosts() {
        Placement placement = reactor.view().newest();
        long periodMs = Heartbeats.periodMs(placement);
        if (reactor.view().settings().isConfirmedAfter(reactor.loop().nowMs() - periodMs - 2 * TICK_MS)) {
            return;
        }
        int replicas = placement.shard(Shard.DIRECTORY_ID).replicas();
        List<String> others = IntStream.range(0, replicas)
                .mapToObj(each -> placement.address(Shard.DIRECTORY_ID, each))
                .filter(address -> !address.equals(self.address()))
                .toList();
        if (ticksWithPings > TICKS_BEFORE_POLLS && ticksWithPings % (periodMs / TICK_MS) == 0) {
            others.stream().filter(address -> !peers.sample().contains(address)).forEach(this::ping);
        }
        // If this folder is a copy, theirs may be too, and all may have forgotten the same revocation.
        if (folders.stateOf(Shard.DIRECTORY_ID) != FolderState.COPY) {
            renewal.onDirectoryHosts(monitor.askedMs(others, Math.max(1, others.size() - replicas / 2)));
        }
    }

    private List<Sighting> takeSightings() {
        Stream<Sighting> atListed = network.sharedAddresses().stream()
                .flatMap(address -> reactor.view().newest().members().stream()
                        .filter(member -> member.address().equals(address)))
                .map(member -> new Sighting(member.name(), Sighting.SAME_ADDRESS));
        return Stream.concat(locator.takeSightings().stream(), atListed).toList();
    }

    private boolean hearsMost(List<String> sample) {
        return sample.isEmpty() || renewal.isRecent(monitor.majorityAskedMs(sample));
    }

    /**
     * Finds out whether most of the members that have replicas answer. The sample can be silent though they do: four of its six may be
     * in two zones of five, and a member without replicas may have been stopped for good. So others are asked once it has missed a round.
     */
    private void watchIsolation() {
        long nowMs = reactor.loop().nowMs();
        long lastRoundMs = nowMs - TICK_MS * 3 / 2;
        boolean isSilent = !monitor.hasHeardMostSince(peers.sample(), lastRoundMs) || !hearsMost(peers.sample());
        List<String> polled = isSilent ? wideSample() : List.of();
        SettingsLease lease = reactor.view().settings();
        lease.setSeemsCutOff(hasPolledHosts && !monitor.hasHeardMostSince(polled, lastRoundMs));
        lease.noteMajority(hearsMost(peers.sample()) || hearsMost(polled), nowMs);
        hasPolledHosts = isSilent && ticksWithPings > TICKS_BEFORE_POLLS;
        if (hasPolledHosts) {
            polled.stream().filter(address -> !peers.sample().contains(address)).forEach(this::ping);
        }
    }

    private List<String> wideSample() {
        Placement placement = reactor.view().newest();
        Set<String> hosts = placement.shards().stream()
                .flatMap(shard ->
                        IntStream.range(0, shard.replicas()).mapToObj(each -> placement.address(shard.id(), each)))
                .collect(Collectors.toSet());
        return peers.wideSampleOf(hosts);
    }

    public FolderWitness folders() {
        return folders;
    }

    public SettingsReach reach() {
        return reach;
    }

    private void follow(Placement placement) {
        saved = placement;
        show(placement);
        onChange.run();
    }

    private void show(Placement lastSaved) {
        Placement newest = requireNonNull(reactor.view().settings().newest());
        reactor.view().adopt(locator.correct(lastSaved), locator.correct(newest));
        peers = GossipPeers.of(reactor.view().newest(), self);
        heapNews.follow(reactor.view().newest());
    }

    /** Compares placements, clocks and health with another node. */
    public void ping(String address) {
        if (!address.equals(self.address())) {
            folders.ask(address);
            send(
                    address,
                    reactor.view().hasPlacement()
                            ? new Gossip.Ping(version(), reactor.loop().nowMs())
                            : new Gossip.Hello(version()));
        }
    }

    public void noteOwnDisk(boolean isShort) {
        if (saved != null) {
            diskNews.announceOwn(isShort);
        }
    }

    private void greet(List<String> addresses) {
        addresses.forEach(address -> send(address, new Gossip.Hello(version())));
    }

    public void receive(String from, Decoder message) {
        Gossip gossip = Gossip.read(message);
        reactor.view().silences().hear(from, reactor.loop().nowMs());
        switch (gossip) {
            case Gossip.News(Placement placement) -> offer(placement);
            case Gossip.Changed(Change change) -> {
                Placement base = placementHistory.get(change.fromVersion());
                if (base != null && change.toVersion() > placementHistory.newestVersion()) {
                    offer(change.applyTo(base));
                }
            }
            case Gossip.Whereabouts news -> {
                if (saved != null) {
                    locator.receive(saved, from, news);
                    if (news.node().equals(self.name())) {
                        // Namesakes must agree on which of them is listed.
                        ping(from);
                    }
                }
            }
            case Gossip.ShortOfDisk news -> diskNews.hear(news);
            case Gossip.ShortShards news -> diskNews.hear(news);
            case Gossip.Heap news -> heapNews.hear(from, news);
            case Gossip.Synced news -> folders.hear(from, news);
            case Gossip.Witnessed word -> folders.hear(word);
            case Gossip.Ping ping -> onPing(from, ping);
            case Gossip.Pong pong -> {
                askIfNewer(from, pong.version());
                reactor.view().contacts().onAnswer(from, reactor.loop().nowMs());
                monitor.hear(from, pong);
                clocks.hear(from, pong, peers);
                reach.hear(from, pong.version());
                renewByPeers();
                monitor.majorityAskedMs(peers.sample()).ifPresent(reactor.view().settings()::noteHeardByMost);
            }
            case Gossip.Hello(long version) when version > 0 || reactor.view().hasPlacement() -> onHello(from, version);
            case Gossip.Hello _, Gossip.Enlist _, Gossip.Waiting _, Gossip.Found _ -> {
                if (placementHistory.newestVersion() == 0) {
                    receiveInLobby(from, gossip);
                } else {
                    update(from, 0);
                }
            }
        }
    }

    private void onPing(String from, Gossip.Ping ping) {
        askIfNewer(from, ping.version());
        update(from, ping.version());
        if (reactor.view().hasPlacement()) {
            send(from, monitor.answer(ping, version()));
        }
    }

    private void onHello(String from, long version) {
        askIfNewer(from, version);
        update(from, version);
    }

    /** Several peers announce each version, and one copy is enough. */
    private void askIfNewer(String address, long theirVersion) {
        renewal.onAnnounced(theirVersion);
        if (theirVersion > Math.max(placementHistory.newestVersion(), askedForVersion)) {
            askedForVersion = theirVersion;
            send(address, new Gossip.Hello(version()));
        }
    }

    private void update(String address, long theirVersion) {
        Encodable update = theirVersion < version() ? placementHistory.update(theirVersion) : null;
        if (update != null) {
            send(address, update);
        }
    }

    private void receiveInLobby(String from, Gossip gossip) {
        switch (gossip) {
            case Gossip.Hello _,
                    Gossip.News _,
                    Gossip.Changed _,
                    Gossip.Ping _,
                    Gossip.Pong _,
                    Gossip.Whereabouts _,
                    Gossip.ShortOfDisk _,
                    Gossip.Heap _,
                    Gossip.Synced _,
                    Gossip.Witnessed _,
                    Gossip.ShortShards _ -> lobby.greet(from);
            case Gossip.Waiting waiting -> lobby.onWaiting(from, waiting);
            case Gossip.Enlist enlist -> lobby.onEnlist(from, enlist);
            case Gossip.Found(Founding founding) -> {
                Placement first = lobby.onFound(from, founding);
                if (first != null) {
                    Map<String, String> settings = new TreeMap<>(first.settings());
                    settings.putAll(clusterSettings.settings());
                    offer(first.with(first.shards(), settings).at(ClusterLevel.at(newestLevel)));
                }
            }
        }
    }

    /** Follows this placement if it is the newest so far, once it is saved. One that breaks its settings stops the node. */
    public void offer(Placement placement) {
        if (placement.version() <= placementHistory.newestVersion()) {
            return;
        }
        clusterSettings.check(placement.settings());
        learn(placement);
        if (saved != null) {
            show(saved);
        }
        worker.execute(() -> {
            save(disk, self.name(), placement);
            reactor.loop().execute(() -> {
                boolean first = !reactor.view().hasPlacement();
                follow(placement);
                greet(peers.audience());
                if (first) {
                    peers.sample().forEach(this::ping);
                    LOG.info("this node belongs to the cluster {}", placement.clusterName());
                    heartbeats.start();
                }
            });
        });
    }

    /** Asks for a cluster to be founded, and says what stood in the way of the last request. Any thread may call it. */
    public String found(Founding founding) {
        reactor.loop().execute(() -> lobby.ask(founding));
        return lobby.obstacle();
    }

    private void learn(Placement placement) {
        placementHistory.add(placement);
        reactor.view().settings().learn(placement);
        renewal.onNewPlacement();
    }

    /** Only the first placement must be saved before it is passed on. The directory has committed every later one. */
    private long version() {
        return reactor.view().hasPlacement() ? placementHistory.newestVersion() : 0;
    }

    private void send(String address, Encodable gossip) {
        reactor.messageBatcher().send(address, Message.Type.GOSSIP, 0, gossip);
    }

    static void save(Disk disk, String node, Placement placement) {
        Encoder file = new Encoder().text(node);
        placement.write(file);
        Format.NODE.write(disk, FILE, placement.level().required(), file);
    }
}
