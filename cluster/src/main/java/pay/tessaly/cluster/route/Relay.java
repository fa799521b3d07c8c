package pay.tessaly.cluster.route;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.cluster.host.Loop;

/**
 * One reactor's part in carrying calls and answers across a large cluster: from the sender to the relay of its
 * {@link Cells cell}, to the relay of the receiver's cell, to the receiver. A node then fills a packet for one peer,
 * where it would send nearly empty ones to all. A call's {@link Way} may leave one of the relays out.
 *
 * <p>A relay keeps nothing and passes a message on once, over four hops at most. So it can only lose, delay or reorder
 * messages, as the network may. Consensus and gossip never use it, so it can't depose a leader or hide a node. Every hop
 * is watched with pings. A call that is sent again goes straight, and so does its answer.
 */
public final class Relay {
    /** A larger message is worth a packet of its own. */
    static final int MAX_MESSAGE_BYTES = 8 << 10;

    /** What the receiver of a {@code RELAY} message is to do. */
    private enum Kind {
        TO_FIRST_RELAY,
        TO_LAST_RELAY,
        TO_RECEIVER,
        PING,
        PONG,
        /** From a relay that can't reach the receiver, to one of the receiver's cell. */
        DETOUR;

        static final List<Kind> ALL = List.of(values());
    }

    /**
     * The node around a relay.
     *
     * @param mayTalkTo whether messages may pass between this node and another
     * @param recipient takes a message that has arrived, with its first sender
     */
    public record Owner(String address, Predicate<String> mayTalkTo, BiConsumer<String, Message> recipient) {}

    private final int reactor;
    private final Loop loop;
    private final MessageBatcher messageBatcher;
    private final View view;
    private final Owner owner;
    private final RelayMonitor monitor;

    public Relay(int reactor, Loop loop, MessageBatcher messageBatcher, View view, Owner owner) {
        this.reactor = reactor;
        this.loop = loop;
        this.messageBatcher = messageBatcher;
        this.view = view;
        this.owner = owner;
        monitor = new RelayMonitor(owner.address, this::ping);
    }

    boolean isOwn(String address) {
        return address.equals(owner.address);
    }

    /** Sends a call or its answer. A relay that isn't fit is left out. */
    void send(Way way, String address, Message.Type type, int target, Encodable body) {
        if (way == Way.STRAIGHT) {
            messageBatcher.send(address, type, target, body);
        } else if (owner.mayTalkTo.test(address)) {
            Encodable message = out -> Message.write(out, type, target, body);
            if (way == Way.THROUGH_BOTH_CELLS) {
                toRelay(owner.address, Kind.TO_FIRST_RELAY, owner.address, address, message);
            } else {
                String caller = type == Message.Type.ANSWER ? address : owner.address;
                toRelay(caller, Kind.TO_LAST_RELAY, owner.address, address, message);
            }
        }
    }

    /**
     * A hop that has no fit relay, or that would lead back, is left out.
     *
     * @param neighbour a node of the relay's cell
     */
    private void toRelay(String neighbour, Kind hop, String sender, String receiver, Encodable message) {
        String relay = monitor.choose(view.cells().relaysOf(neighbour), loop.nowMs());
        if (receiver.equals(relay)) {
            pass(receiver, Kind.TO_RECEIVER, sender, receiver, message);
        } else if (relay != null && !relay.equals(owner.address) && !relay.equals(sender)) {
            pass(relay, hop, sender, receiver, message);
        } else if (hop == Kind.TO_FIRST_RELAY) {
            toFarRelay(sender, receiver, message);
        } else if (owner.address.equals(relay)) {
            toReceiver(sender, receiver, message);
        } else {
            pass(receiver, Kind.TO_RECEIVER, sender, receiver, message);
        }
    }

    private void toFarRelay(String sender, String receiver, Encodable message) {
        toRelay(receiver, Kind.TO_LAST_RELAY, sender, receiver, message);
    }

    /** The last relay's part. A link that only this node has lost mustn't part the receiver from everyone. */
    private void toReceiver(String sender, String receiver, Encodable message) {
        String detour = null;
        if (!monitor.answers(receiver, loop.nowMs())) {
            List<String> others = view.cells().relaysOf(receiver).stream()
                    .filter(relay -> !relay.equals(owner.address) && !relay.equals(receiver))
                    .toList();
            detour = monitor.choose(others, loop.nowMs());
        }
        if (detour == null) {
            pass(receiver, Kind.TO_RECEIVER, sender, receiver, message);
        } else {
            pass(detour, Kind.DETOUR, sender, receiver, message);
        }
    }

    private void pass(String next, Kind hop, String sender, String receiver, Encodable message) {
        messageBatcher.send(
                next,
                Message.Type.RELAY,
                reactor,
                out -> message.write(out.choice(hop).text(sender).text(receiver)));
    }

    private void ping(String relay) {
        messageBatcher.send(
                relay, Message.Type.RELAY, reactor, out -> out.choice(Kind.PING).number(loop.nowMs()));
    }

    /** Takes a {@code RELAY} message. Its target is the sender's reactor, which the answer to a ping must find. */
    public void receive(String from, Message message) {
        Decoder in = message.body();
        switch (in.choice(Kind.ALL)) {
            case TO_FIRST_RELAY -> toFarRelay(in.text(), in.text(), in::copyRest);
            case TO_LAST_RELAY -> toReceiver(in.text(), in.text(), in::copyRest);
            case DETOUR -> {
                String sender = in.text();
                String receiver = in.text();
                pass(receiver, Kind.TO_RECEIVER, sender, receiver, in::copyRest);
            }
            case TO_RECEIVER -> {
                String sender = in.text();
                Message carried = Message.read(in.skipText());
                if (owner.mayTalkTo.test(sender)) {
                    owner.recipient.accept(sender, carried);
                }
            }
            case PING -> {
                long pingedMs = in.number();
                messageBatcher.send(
                        from,
                        Message.Type.RELAY,
                        message.target(),
                        out -> out.choice(Kind.PONG).number(pingedMs));
            }
            case PONG -> {
                monitor.onPong(from, in.number(), loop.nowMs());
                messageBatcher.pace().follow(monitor.usualRoundTripMs());
            }
        }
    }
}
