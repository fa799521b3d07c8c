package pay.tessaly.simulation.store;

import pay.tessaly.simulation.world.MemoryStore;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/** An operator who turns the archive on, and follows it until it is. */
public final class Enabling implements Scenario {
    public static final String PATH = "/v1/cluster/archive";
    private static final long POLL_MS = 200;
    private static final long PATIENCE_MS = 30_000;

    private final World world;
    private final Timeline time;
    private String open = "the archive has yet to be asked for";

    private Enabling(World world) {
        this.world = world;
        time = world.time();
    }

    /** Lets time pass until it is on, so it is not for use inside an event. */
    public static Enabling atOnce(World world) {
        Enabling enabling = new Enabling(world);
        enabling.enable();
        Violation.unless(
                world.time().passUntil(enabling::isOn, PATIENCE_MS), "on a healthy cluster, %s", enabling.open);
        return enabling;
    }

    /** At any moment of the faulty time. Some operators give up once, and start again. */
    public static Enabling underFaults(World world) {
        Enabling enabling = new Enabling(world);
        Timeline time = world.time();
        time.afterMs(
                time.between(1, world.shape().faultyMs()),
                time.chance(0.3) ? enabling::enableAndCancel : enabling::enable);
        return enabling;
    }

    /** The body that makes payments wait for the archive, or not. */
    public static String waiting(boolean waits) {
        return "{\"url\": \"" + MemoryStore.URL + "\", \"wait\": " + waits + "}";
    }

    /** From now on all history leaves the disks as soon as it can. */
    public void keepNothingLocal() {
        keepLocal(0);
    }

    public void keepLocal(long budgetBytes) {
        Reply reply = world.client()
                .await(
                        "PUT",
                        PATH + "/keep-local",
                        "{\"bytes\": %d, \"spare_url\": \"%s\"}".formatted(budgetBytes, MemoryStore.SPARE_URL));
        Violation.unless(reply.isSuccess(), "old history may not leave: %s", reply);
    }

    public boolean isOn() {
        return open.isEmpty();
    }

    private void enable() {
        put(this::poll);
    }

    private void enableAndCancel() {
        put(() -> time.afterMs(
                time.between(1, 2000),
                () -> world.client().insist("DELETE", PATH, "", reply -> {
                    Violation.unless(reply.isSuccess() || reply.status() == 409, "a cancel failed: %s", reply);
                    time.count("archives given up", reply.isSuccess() ? 1 : 0);
                    // A copy of the cancel that was held up would end the next try too.
                    time.afterMs(PATIENCE_MS / 3, this::enable);
                })));
    }

    private void put(Runnable then) {
        world.client().insist("PUT", PATH, "{\"url\": \"" + MemoryStore.URL + "\"}", reply -> {
            if (reply.isSuccess()) {
                then.run();
            } else {
                Violation.unless(
                        reply.text("detail").matches(".*the store (answered 503|is full)"),
                        "enabling failed: %s",
                        reply);
                time.afterMs(POLL_MS, () -> put(then));
            }
        });
    }

    private void poll() {
        world.client().insist("GET", PATH, "", this::onStatus);
    }

    private void onStatus(Reply reply) {
        if (reply.body().path("state").asString("").equals("on")) {
            open = "";
        } else {
            open = "the archive isn't on: " + reply;
            time.afterMs(POLL_MS, this::poll);
        }
    }

    @Override
    public String unfinished() {
        return open;
    }
}
