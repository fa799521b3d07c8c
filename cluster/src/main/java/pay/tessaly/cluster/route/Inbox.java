package pay.tessaly.cluster.route;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;

/**
 * The order in which one lane takes its letters. Those that keep the cluster together are delivered at once. Requests
 * get the lane a slice at a time, and between slices it sees to its sockets and timers. So no backlog of requests
 * delays a heartbeat or a vote, and an overloaded shard keeps its leader.
 */
public final class Inbox {
    private static final long SLICE_MS = 5;
    private static final int REQUESTS_PER_CLOCK_READ = 8;

    /** A request that has waited longer is refused, which is cheap, while its sender still listens. */
    private static final long MAX_WAIT_MS = Router.DEADLINE_MS / 2;

    private static final Answer TOO_LATE = Answer.overloaded(Answer.AT_CAPACITY);

    private static final class Packet {
        final String from;
        final List<Letter> letters;
        final long arrivedMs;
        int next;

        Packet(String from, List<Letter> letters, long arrivedMs) {
            this.from = from;
            this.letters = letters;
            this.arrivedMs = arrivedMs;
        }
    }

    private final Loop loop;
    private final Router router;
    private final BiConsumer<String, Letter> recipient;
    private final ArrayDeque<Packet> backlog = new ArrayDeque<>();
    private long spentMs;
    private boolean yielding;

    public Inbox(Loop loop, Router router, BiConsumer<String, Letter> recipient) {
        this.loop = loop;
        this.router = router;
        this.recipient = recipient;
    }

    /** Takes the letters of one packet, on the lane. */
    public void accept(String from, List<Letter> letters) {
        boolean hasRequests = false;
        for (Letter letter : letters) {
            if (isRequest(letter)) {
                hasRequests = true;
            } else {
                deliver(from, letter, false);
            }
        }
        if (hasRequests) {
            backlog.add(new Packet(from, letters, loop.nowMs()));
            if (!yielding) {
                serve();
            }
        }
    }

    /** Calls to the directory are mostly heartbeats, and few. A node whose heartbeats queued would be taken for dead. */
    private static boolean isRequest(Letter letter) {
        return (letter.type() == Letter.Type.WRITE || letter.type() == Letter.Type.READ)
                && letter.target() != Shard.DIRECTORY_ID;
    }

    private void serve() {
        long nowMs = loop.nowMs();
        while (!backlog.isEmpty() && spentMs < SLICE_MS) {
            serveSome(backlog.element(), nowMs);
            long beforeMs = nowMs;
            nowMs = loop.nowMs();
            spentMs += nowMs - beforeMs;
        }
        if (!backlog.isEmpty()) {
            yielding = true;
            // A timer, since a loop runs the tasks that it gives itself before it looks at its sockets again.
            loop.schedule(0, () -> {
                yielding = false;
                spentMs = 0;
                serve();
            });
        }
    }

    private void serveSome(Packet packet, long nowMs) {
        boolean late = nowMs - packet.arrivedMs > MAX_WAIT_MS;
        for (int left = REQUESTS_PER_CLOCK_READ; left > 0 && packet.next < packet.letters.size(); packet.next++) {
            Letter letter = packet.letters.get(packet.next);
            if (isRequest(letter)) {
                deliver(packet.from, letter, late);
                left--;
            }
        }
        if (packet.next == packet.letters.size()) {
            backlog.remove();
        }
    }

    /** A letter is decoded before it changes anything, so dropping a bad one is like losing it, which every sender survives. */
    private void deliver(String from, Letter letter, boolean late) {
        try {
            if (late) {
                router.replyTo(from, letter.body()).accept(TOO_LATE);
            } else {
                recipient.accept(from, letter);
            }
        } catch (MalformedException wrong) {
            Malformed.dropped("a letter from " + from, wrong);
        }
    }
}
