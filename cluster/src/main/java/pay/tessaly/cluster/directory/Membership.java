package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.NodeConfig;
import pay.tessaly.cluster.host.Disk;
import pay.tessaly.cluster.host.Host;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.ClusterLevel;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Terms;
import pay.tessaly.cluster.route.Letter;
import pay.tessaly.cluster.service.Lane;
import pay.tessaly.cluster.store.Format;

/**
 * Keeps one node's placement up to date, and tells the directory that the node is alive. Placements spread between a
 * few neighbours of each node, so neither the directory nor an idle node does more in a larger cluster. It runs on
 * lane 0.
 */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final String FILE = "node";
    private static final long TICK_MS = 500;
    private static final int TICKS_PER_SEED_GREETING = 10;

    /** How far ahead in the list of members each neighbour is. */
    private static final List<Integer> NEIGHBOURS = List.of(1, 7, 43, 257);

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
    private List<String> neighbours;
    private long askedForVersion;

    public Membership(Lane lane, NodeConfig config, Host host, BooleanSupplier leaving, Runnable onChange) {
        this.lane = lane;
        self = config.self();
        seeds = config.seeds();
        terms = config.terms();
        newestLevel = config.newestLevel();
        this.disk = host.disk();
        this.worker = host.workers().get();
        this.onChange = onChange;
        lobby = new Lobby(lane.loop(), self, this::send);
        pulse = new Pulse(lane, self, newestLevel, leaving);
        neighbours = seeds;
        Decoder saved = Format.NODE.read(disk, FILE);
        if (saved != null) {
            String name = saved.text();
            if (!name.equals(self.name())) {
                throw new IllegalArgumentException(
                        "the data folder belongs to the node " + name + ", not to " + self.name());
            }
            lane.view().adopt(Placement.read(saved));
            terms.check(lane.view().placement().settings());
            editions.add(lane.view().placement());
        }
    }

    public void start() {
        if (lane.view().hasPlacement()) {
            follow();
            pulse.start();
        }
        tick();
        lane.loop().every(TICK_MS, this::tick);
    }

    private void tick() {
        editions.tick();
        askedForVersion = 0;
        greet(neighbours);
        if (!lane.view().hasPlacement()) {
            lobby.tick();
        } else if (!pulse.isAnswered() && lane.loop().random().nextInt(TICKS_PER_SEED_GREETING) == 0) {
            // After a long absence, its neighbours and the directory that it knew may all be gone.
            greet(seeds);
        }
    }

    private void follow() {
        List<String> members =
                lane.view().placement().members().stream().map(Member::address).toList();
        int own = members.indexOf(self.address());
        neighbours = own < 0
                ? seeds
                : NEIGHBOURS.stream()
                        .map(ahead -> members.get((own + ahead) % members.size()))
                        .distinct()
                        .toList();
        onChange.run();
    }

    private void greet(List<String> addresses) {
        addresses.forEach(address -> send(address, new Gossip.Hello(version())));
    }

    public void receive(String from, Decoder letter) {
        Gossip gossip = Gossip.read(letter);
        if (gossip instanceof Gossip.News(Placement placement)) {
            offer(placement);
        } else if (gossip instanceof Gossip.Changed(Change change)) {
            Placement base = editions.get(change.fromVersion());
            if (base != null && change.toVersion() > editions.newestVersion()) {
                offer(change.applyTo(base));
            }
        } else if (gossip instanceof Gossip.Hello(long version) && version > editions.newestVersion()) {
            // Several neighbours announce each version, and one copy is enough.
            if (version > askedForVersion) {
                askedForVersion = version;
                send(from, new Gossip.Hello(version()));
            }
        } else if (lane.view().hasPlacement()) {
            update(from, gossip instanceof Gossip.Hello(long version) ? version : 0);
        } else if (editions.newestVersion() == 0) {
            receiveInLobby(from, gossip);
        }
    }

    private void update(String address, long theirVersion) {
        Encodable update = theirVersion < version()
                ? editions.update(theirVersion, lane.view().placement())
                : null;
        if (update != null) {
            send(address, update);
        }
    }

    private void receiveInLobby(String from, Gossip gossip) {
        switch (gossip) {
            case Gossip.Hello _, Gossip.News _, Gossip.Changed _ -> lobby.greet(from);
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
        editions.add(placement);
        worker.execute(() -> {
            save(disk, self.name(), placement);
            lane.loop().execute(() -> {
                boolean first = !lane.view().hasPlacement();
                lane.view().adopt(placement);
                follow();
                greet(neighbours);
                if (first) {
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

    private long version() {
        return lane.view().hasPlacement() ? lane.view().placement().version() : 0;
    }

    private void send(String address, Encodable gossip) {
        lane.mail().send(address, Letter.Type.GOSSIP, 0, gossip);
    }

    static void save(Disk disk, String node, Placement placement) {
        Encoder saved = new Encoder().text(node);
        placement.write(saved);
        Format.NODE.write(disk, FILE, placement.level().required(), saved);
    }
}
