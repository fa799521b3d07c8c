package pay.tessaly.cluster.directory;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.route.Malformed;
import pay.tessaly.cluster.statemachine.Reactor;

/**
 * Holds a large cluster's reads of the directory back for a moment, so that they share a round of consensus. Each would
 * otherwise cost four packets more. To a node it is only a slower network: its lease counts from when it asked.
 */
public final class HeartbeatBatcher {
    private static final int MIN_NODES = 50;
    private static final long HOLD_MS = 50;

    private final Reactor reactor;
    private List<Runnable> held = new ArrayList<>();

    public HeartbeatBatcher(Reactor reactor) {
        this.reactor = reactor;
    }

    public void deliver(Runnable read) {
        if (reactor.view().placement().members().size() < MIN_NODES) {
            read.run();
            return;
        }
        if (held.isEmpty()) {
            reactor.loop().schedule(HOLD_MS, this::release);
        }
        held.add(read);
    }

    private void release() {
        List<Runnable> due = held;
        held = new ArrayList<>();
        for (Runnable read : due) {
            try {
                read.run();
            } catch (MalformedException wrong) {
                Malformed.dropped("a read of the directory", wrong);
            }
        }
    }
}
