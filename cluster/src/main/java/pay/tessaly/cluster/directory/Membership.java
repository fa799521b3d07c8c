package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.NodeConfig;
import pay.tessaly.cluster.health.ClusterClock;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.cluster.placement.Terms;
import pay.tessaly.cluster.route.Letter;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.store.Format;

/**
 * Keeps one node's placement up to date, and tells the directory that the node is alive. Placements spread between a
 * few {@link GossipPeers} of each node, so neither the directory nor an idle node does more in a larger cluster. It
 * runs on lane 0.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final String FILE = "node";
    private static final long TICK_MS = 500;
    private static final int TICKS_PER_SEED_GREETING = 10;

    private final Lane lane;
    private final Member self;
    private final List<String> seeds;
    private final Terms terms;
    private final FeatureLevel newestLevel;
    private final Disk disk;
    private final Executor worker;
    private final Runnable onChange;
    private final Lobby lobby;
    private final Pulse pulse;
    private final Editions editions = new Editions();
    private final ClusterClock clock;
    private final PeerMonitor monitor;
    private final LeaseRenewal renewal;
    private final DirectoryLocator locator;
    private GossipPeers peers;

    /** The newest placement that is saved. The view has it with the locator's corrections. */
    private @Nullable Placement saved;

    private long stepsWalked;
    private long askedForVersion;

    public Membership(
            Lane lane, NodeConfig config, Host host, ClusterClock clock, BooleanSupplier leaving, Runnable onChange) {
        this.lane = lane;
        self = config.self();
        seeds = config.seeds();
        terms = config.terms();
        newestLevel = config.newestLevel();
        this.disk = host.disk();
        this.worker = host.workers().get();
        this.onChange = onChange;
        lobby = new Lobby(lane.loop(), self, this::send);
        this.clock = clock;
        monitor = new PeerMonitor(lane.loop(), clock, lane.view().health());
        renewal = new LeaseRenewal(lane.loop(), lane.view().settings());
        pulse = new Pulse(lane, self, newestLevel, leaving, renewal);
        locator = new DirectoryLocator(lane.loop(), self, seeds, this::send);
        peers = new GossipPeers(List.of(self.address()), 0);
        Decoder file = Format.NODE.read(disk, FILE);
        if (file != null) {
            String name = file.text();
            if (!name.equals(self.name())) {
                throw new IllegalArgumentException(
                        "the data folder belongs to the node " + name + ", not to " + self.name());
            }
            saved = Placement.read(file);
            lane.view().adopt(saved);
            terms.check(saved.settings());
            learn(saved);
        }
    }

    public void start() {
        if (saved != null) {
            follow(saved);
            pulse.start();
        }
        tick();
        lane.loop().every(TICK_MS, this::tick);
    }

    private void tick() {
        editions.tick();
        askedForVersion = 0;
        if (saved == null) {
            greet(seeds);
            lobby.tick();
            return;
        }
        peers.sample().forEach(this::ping);
        if (hasPings()) {
            monitor.tick(peers.sample());
            renewal.onMajority(monitor.majorityAskedMs(peers.sample()));
            if (locator.tick(saved, pulse.isAnswered())) {
                follow(saved);
            }
        } else {
            clock.trustSystem();
        }
        if (!pulse.isAnswered()) {
            ping(peers.walk(++stepsWalked));
            // After a long absence, all the members that it knew may be gone.
            if (stepsWalked % TICKS_PER_SEED_GREETING == 1) {
                greet(seeds);
            }
        } else if (renewal.trailsDirectory()) {
            ping(lane.view()
                    .placement()
                    .address(Shard.DIRECTORY_ID, lane.loop().random().nextInt(Shard.SLOTS)));
        }
    }

    private void follow(Placement placement) {
        saved = placement;
        lane.view().adopt(locator.correct(placement));
        peers = GossipPeers.of(lane.view().placement(), self);
        if (!hasPings()) {
            clock.trustSystem();
        }
        onChange.run();
    }

    private boolean hasPings() {
        return lane.view().hasPlacement()
                && lane.view().placement().featureLevel().atLeast(FeatureLevel.V0_3);
    }

    /** Compares placements with another node and, if the cluster's level allows it, clocks and health too. */
    public void ping(String address) {
        if (!address.equals(self.address())) {
            send(address, hasPings() ? new Gossip.Ping(version(), lane.loop().nowMs()) : new Gossip.Hello(version()));
        }
    }

    private void greet(List<String> addresses) {
        addresses.forEach(address -> send(address, new Gossip.Hello(version())));
    }

    public void receive(String from, Decoder letter) {
        Gossip gossip = Gossip.read(letter);
        switch (gossip) {
            case Gossip.News(Placement placement) -> offer(placement);
            case Gossip.Changed(Change change) -> {
                Placement base = editions.get(change.fromVersion());
                if (base != null && change.toVersion() > editions.newestVersion()) {
                    offer(change.applyTo(base));
                }
            }
            case Gossip.Whereabouts news -> {
                if (saved != null) {
                    locator.receive(saved, from, news);
                }
            }
            case Gossip.Ping ping -> onPing(from, ping);
            case Gossip.Pong pong -> {
                askIfNewer(from, pong.version());
                monitor.hear(from, pong, peers.sample());
                renewal.onMajority(monitor.majorityAskedMs(peers.sample()));
            }
            case Gossip.Hello(long version) when version > 0 || lane.view().hasPlacement() -> onHello(from, version);
            case Gossip.Hello _, Gossip.Enlist _, Gossip.Waiting _, Gossip.Found _ -> {
                if (editions.newestVersion() == 0) {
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
        if (lane.view().hasPlacement()) {
            send(from, monitor.answer(ping, version()));
        }
    }

    private void onHello(String from, long version) {
        askIfNewer(from, version);
        update(from, version);
        if (version > 0 && !hasPings()) {
            // Nodes of release 0.2 answer no greeting, so until the upgrade ends, one of their own must do.
            renewal.onMajority(OptionalLong.of(lane.loop().nowMs()));
        }
    }

    /** Several peers announce each version, and one copy is enough. */
    private void askIfNewer(String address, long theirVersion) {
        renewal.onAnnounced(theirVersion);
        if (theirVersion > Math.max(editions.newestVersion(), askedForVersion)) {
            askedForVersion = theirVersion;
            send(address, new Gossip.Hello(version()));
        }
    }

    private void update(String address, long theirVersion) {
        Encodable update = theirVersion < version() ? editions.update(theirVersion) : null;
        if (update != null) {
            send(address, update);
        }
    }

    private void receiveInLobby(String from, Gossip gossip) {
        switch (gossip) {
            case Gossip.Hello _, Gossip.News _, Gossip.Changed _, Gossip.Ping _, Gossip.Pong _, Gossip.Whereabouts _ ->
                lobby.greet(from);
            case Gossip.Waiting waiting -> lobby.onWaiting(from, waiting);
            case Gossip.Enlist(Member member) -> lobby.onEnlist(from, member);
            case Gossip.Found(Founding founding) -> {
                Placement first = lobby.onFound(from, founding);
                if (first != null) {
                    offer(new Placement(
                                    first.clusterId(),
                                    first.version(),
                                    first.isFounded(),
                                    first.members(),
                                    first.shards(),
                                    terms.settings())
                            .at(ClusterLevel.at(newestLevel)));
                }
            }
        }
    }

    /** Follows this placement if it is the newest so far, once it is saved. One that breaks its terms stops the node. */
    public void offer(Placement placement) {
        if (placement.version() <= editions.newestVersion()) {
            return;
        }
        terms.check(placement.settings());
        learn(placement);
        worker.execute(() -> {
            save(disk, self.name(), placement);
            lane.loop().execute(() -> {
                boolean first = !lane.view().hasPlacement();
                follow(placement);
                greet(peers.audience());
                if (first) {
                    peers.sample().forEach(this::ping);
                    LOG.info("this node belongs to the cluster {}", placement.clusterName());
                    pulse.start();
                }
            });
        });
    }

    /** Asks for a cluster to be founded, and says what stood in the way of the last request. Any thread may call it. */
    public String found(Founding founding) {
        lane.loop().execute(() -> lobby.ask(founding));
        return lobby.obstacle();
    }

    private void learn(Placement placement) {
        editions.add(placement);
        lane.view().settings().learn(placement);
        renewal.onNewPlacement();
    }

    /** Only the first placement must be saved before it is passed on. The directory has committed every later one. */
    private long version() {
        return lane.view().hasPlacement() ? editions.newestVersion() : 0;
    }

    private void send(String address, Encodable gossip) {
        lane.mail().send(address, Letter.Type.GOSSIP, 0, gossip);
    }

    static void save(Disk disk, String node, Placement placement) {
        Encoder file = new Encoder().text(node);
        placement.write(file);
        Format.NODE.write(disk, FILE, placement.level().required(), file);
    }
}
