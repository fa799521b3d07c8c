package pay.tessaly.cluster.route;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiConsumer;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.host.Loop;
import pay.tessaly.cluster.placement.Shard;

/**
 * The order in which one reactor takes its messages. Those that keep the cluster together are delivered at once. Requests
 * get the reactor a slice at a time, and between slices it sees to its sockets and timers. So no backlog of requests
 * delays a heartbeat or a vote, and an overloaded shard keeps its leader. Answers wait for the {@link Tick}.
 */
public final class Inbox {
    private static final long SLICE_MS = 5;

    /** A request that has waited longer is refused, which is cheap, while its sender still listens. */
    private static final long MAX_WAIT_MS = Router.DEADLINE_MS / 2;

    private static final Answer TOO_LATE = Answer.overloaded(Answer.AT_CAPACITY);

    private static final class Packet {
        final String from;
        final List<Message> messages;
        final long arrivedMs;
        int next;

        Packet(String from, List<Message> messages, long arrivedMs) {
            this.from = from;
            this.messages = messages;
            this.arrivedMs = arrivedMs;
        }
    }

    private final Loop loop;
    private final Router router;
    private final BiConsumer<String, Message> recipient;
    private final ArrayDeque<Packet> backlog = new ArrayDeque<>();
    private long spentMs;
    private boolean yielding;

    public Inbox(Loop loop, Router router, BiConsumer<String, Message> recipient) {
        this.loop = loop;
        this.router = router;
        this.recipient = recipient;
    }

    /** Takes the messages of one packet, on the reactor. */
    public void accept(String from, List<Message> messages) {
        boolean hasRequests = false;
        boolean hasAnswers = false;
        for (Message message : messages) {
            if (isRequest(message)) {
                hasRequests = true;
            } else if (message.type() == Message.Type.ANSWER && router.tick().isGathering()) {
                hasAnswers = true;
            } else {
                deliver(from, message, false);
            }
        }
        if (hasAnswers) {
            router.tick().withAnswers(() -> deliverAnswers(from, messages));
        }
        if (hasRequests) {
            backlog.add(new Packet(from, messages, loop.nowMs()));
            if (!yielding) {
                serve();
            }
        }
    }

    private void deliverAnswers(String from, List<Message> messages) {
        for (Message message : messages) {
            if (message.type() == Message.Type.ANSWER) {
                deliver(from, message, false);
            }
        }
    }

    /** Calls to the directory are mostly heartbeats, and few. A node whose heartbeats queued would be taken for dead. */
    private static boolean isRequest(Message message) {
        return (message.type() == Message.Type.WRITE || message.type() == Message.Type.READ)
                && message.target() != Shard.DIRECTORY_ID;
    }

    private void serve() {
        long nowMs = loop.nowMs();
        while (!backlog.isEmpty() && spentMs < SLICE_MS) {
            serveNext(backlog.element(), nowMs);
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

    /** One request at a time: several dear ones in a row would hold a heartbeat back until the followers elect another leader. */
    private void serveNext(Packet packet, long nowMs) {
        boolean late = nowMs - packet.arrivedMs > MAX_WAIT_MS;
        while (packet.next < packet.messages.size()) {
            Message message = packet.messages.get(packet.next++);
            if (isRequest(message)) {
                deliver(packet.from, message, late);
                break;
            }
        }
        if (packet.next == packet.messages.size()) {
            backlog.remove();
        }
    }

    /** A message is decoded before it changes anything, so dropping a bad one is like losing it, which every sender survives. */
    private void deliver(String from, Message message, boolean late) {
        try {
            if (late) {
                router.replyTo(from, message.body()).accept(TOO_LATE);
            } else {
                recipient.accept(from, message);
            }
        } catch (MalformedException wrong) {
            Malformed.dropped("a message from " + from, wrong);
        }
    }
}
