package pay.tessaly.simulation.split;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.Violation;
import pay.tessaly.simulation.world.World;

/**
 * Breaks stay open while shards split, and one node can save no placement. Every list that is read to its end has them
 * all, in either order and however long its reader pauses, and the status counts each once.
 */
public final class ListedBreaks implements Scenario {
    private static final String STATUS = "/v1/reconciliation";
    private static final int BREAKS = 12;

    private final World world;
    private final Timeline time;
    private final List<Runnable> paused = new ArrayList<>();
    private boolean isSplitting = true;

    public ListedBreaks(World world) {
        this.world = world;
        time = world.time();
    }

    @Override
    public void inspect() {
        for (int each = 0; each < BREAKS; each++) {
            world.gateway().control("POST", "/sim/breaks", "{\"kinds\": [\"duplicate\"]}");
            world.client().await("PUT", "/v1/checkouts/c" + each + "?wait=9", OldCheckouts.order(1000, "automatic"));
        }
        for (int second = 0; world.client().get(STATUS).path("open_breaks").asInt() < BREAKS; second++) {
            Violation.unless(second < 120, "the breaks weren't found");
            time.passMs(1000);
        }
        Machine full = world.addMachine("", List.of(ShardKinds.LEDGER));
        full.start();
        Violation.unless(time.passUntil(world::isReady, 30_000), "a node never joined: %s", world);
        time.passMs(10_000);
        for (int stall = 0; stall < 20; stall++) {
            full.stallDisk();
        }

        time.repeat(8, () -> isSplitting, this::ask);
        Splitter splitter = Splitter.onDemand(world);
        splitter.askFor(3);
        splitter.await();
        time.passMs(1000);
        isSplitting = false;
        paused.forEach(Runnable::run);
        world.client().call(full, "GET", STATUS + "/breaks", "", reply -> {
            Violation.unless(reply.body().path("breaks").size() == BREAKS, "%s answered %s", full, reply);
            time.count("lists from the node that saves nothing", 1);
        });
        time.passMs(10_000);
    }

    private void ask() {
        if (time.chance(0.3)) {
            world.client()
                    .call(
                            "GET",
                            STATUS,
                            "",
                            reply -> Violation.unless(
                                    reply.isRetriable() || reply.number("open_breaks") == BREAKS,
                                    "the status miscounts: %s",
                                    reply));
        } else {
            String list = STATUS + "/breaks?" + time.any(List.of("limit=99", "limit=5", "limit=5&order=newest"));
            world.client().call("GET", list, "", reply -> {
                if (!reply.isRetriable()) {
                    take(list, reply, new HashSet<>());
                }
            });
        }
    }

    private void take(String list, Reply page, Set<String> seen) {
        Violation.unless(page.isSuccess(), "a page failed: %s", page);
        page.body().path("breaks").forEach(each -> seen.add(each.path("id").asString()));
        String next = page.body().path("next").asString("");
        Runnable readOn =
                () -> world.client().insist("GET", list + "&after=" + next, "", more -> take(list, more, seen));
        if (next.isEmpty()) {
            Violation.unless(seen.size() == BREAKS, "%s ended with only %s", list, seen);
            time.count("lists read to their end", 1);
        } else if (isSplitting && time.chance(0.5)) {
            paused.add(readOn);
        } else {
            readOn.run();
        }
    }
}
