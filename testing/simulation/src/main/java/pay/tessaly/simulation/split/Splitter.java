package pay.tessaly.simulation.split;

import java.util.List;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Split;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** Asks for more checkout shards now and then. After the heal, every split must end. */
public final class Splitter implements Scenario {
    static final String PATH = "/v1/cluster/checkout-shards";

    private static final int MAX_SPLITS = 5;

    private final World world;
    private int wanted;
    private boolean isAsking;

    private Splitter(World world) {
        this.world = world;
        wanted = world.shape().checkoutShards();
    }

    public static Splitter atRandom(World world) {
        Splitter splitter = new Splitter(world);
        long faultyMs = world.shape().faultyMs();
        world.time().afterMs(world.time().random().nextLong(faultyMs * 3 / 4), splitter::askForMore);
        world.time().repeat(faultyMs / 3, world::isFaulty, splitter::askForMore);
        return splitter;
    }

    public static Splitter onDemand(World world) {
        return new Splitter(world);
    }

    private void askForMore() {
        askFor(Math.min(
                world.shape().checkoutShards() + MAX_SPLITS,
                wanted + world.time().any(List.of(1, 1, 2))));
    }

    public void askFor(int count) {
        if (!isAsking) {
            isAsking = true;
            wanted = count;
            world.client().insist("PUT", PATH, "{\"count\": " + count + '}', reply -> {
                if (reply.text("code").equals("not_promoted")) {
                    world.time().afterMs(500, () -> {
                        isAsking = false;
                        askFor(count);
                    });
                    return;
                }
                Violation.unless(reply.isSuccess(), "a split was refused: %s", reply);
                isAsking = false;
            });
        }
    }

    /** Lets time pass until the splits that were asked for are over. */
    void await() {
        world.time().passUntil(() -> unfinished().isEmpty(), 30_000);
        Violation.unless(unfinished().isEmpty(), "%s", unfinished());
    }

    /** Empty once there are at least this many checkout shards, and each owns its ids. */
    static String whyNotSplit(World world, int count) {
        Placement placement = world.placement().orElse(null);
        if (placement == null) {
            return "no node is up";
        }
        return placement.shards(ShardKinds.CHECKOUT).size() >= count
                        && placement.splits().all().stream().allMatch(split -> split.stage() == Split.Stage.OWNING)
                ? ""
                : "there aren't " + count + " checkout shards yet: "
                        + placement.splits().all();
    }

    @Override
    public String unfinished() {
        return isAsking ? "a split is being asked for" : whyNotSplit(world, wanted);
    }

    @Override
    public void inspect() {
        world.placement()
                .ifPresent(
                        now -> world.time().count("splits", now.splits().all().size()));
    }
}
