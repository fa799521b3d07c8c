package pay.tessaly.simulation.scale;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Reply;
import pay.tessaly.simulation.world.World;

/** An API key, with a read that its scope allows. */
record ScopedKey(String name, String scope, String secret, String probe) {
    private static final String WATCH = "/v1/session";

    /** One for shoppers' calls, one for the back office's, and one that watches the cluster. */
    static List<ScopedKey> create(World world, String name) {
        return List.of(
                create(world, name, "checkout", "/v1/node/checkouts"),
                create(world, name, "read-only", "/v1/intake"),
                create(world, name, "finance", WATCH));
    }

    private static ScopedKey create(World world, String prefix, String scope, String probe) {
        String name = prefix + '-' + scope;
        Reply made = world.client()
                .await("POST", "/v1/keys", "{\"name\": \"%s\", \"scope\": \"%s\"}".formatted(name, scope));
        return new ScopedKey(name, scope, made.text("key"), probe);
    }

    boolean needsDirectory() {
        return !probe.equals(WATCH);
    }

    String path() {
        return "/v1/keys/" + name;
    }

    void tryAt(World world, Machine machine, Consumer<Reply> then) {
        world.client().callWithKey(secret, machine, "GET", probe, "", then);
    }
}
