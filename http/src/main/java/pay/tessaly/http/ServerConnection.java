package pay.tessaly.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds an accepted connection to the server's limits, whichever protocol it speaks. */
final class ServerConnection {
    /** The protocol's side of the connection. */
    interface Session {
        boolean owesAnswer();

        /** Gives up on requests that began before this time and still aren't whole. */
        void expireRequests(long begunBeforeMs);

        /** No further request will come, or be taken. It closes the connection once it has answered the rest. */
        void drain();

        /** Tells the client which of its requests were taken, if the protocol has a way. */
        default void takeNoMore() {}
    }

    private final ServerLoop loop;
    private final Channel channel;
    private @Nullable Session session;
    private long bufferedBytes;
    private final Map<Responder, Runnable> held = new HashMap<>();
    private long unsentBytes;
    private boolean draining;
    private long activeAtMs;
    private boolean closed;

    ServerConnection(ServerLoop loop, Channel channel) {
        this.loop = loop;
        this.channel = channel;
        this.activeAtMs = loop.nowMs();
    }

    void speak(Session chosen) {
        session = chosen;
    }

    void dispatch(Request request, Responder respond) {
        if (!closed) {
            loop.dispatch(request, respond);
        }
    }

    /** Notes progress, and returns the time. */
    long markActive() {
        activeAtMs = loop.nowMs();
        return activeAtMs;
    }

    /** Counts bytes held for this client, or released if negative. It may close this or another connection. */
    void addBuffered(long bytes) {
        if (!closed) {
            bufferedBytes += bytes;
            loop.addBuffered(bytes);
        }
    }

    /** Counts the answers that the socket has yet to take. */
    void countUnsent() {
        long pending = channel.isWritable()
                ? channel.config().getWriteBufferHighWaterMark() + 1 - channel.bytesBeforeUnwritable()
                : channel.config().getWriteBufferLowWaterMark() + channel.bytesBeforeWritable();
        if (channel.isActive() && pending != unsentBytes) {
            long change = pending - unsentBytes;
            unsentBytes = pending;
            addBuffered(change);
        }
    }

    /** See {@link Responder#whenHurried}. */
    void hold(Responder responder, Runnable hurry) {
        if (closed || draining) {
            channel.eventLoop().execute(hurry);
        } else {
            held.put(responder, hurry);
        }
    }

    void answered(Responder responder) {
        if (!held.isEmpty()) {
            held.remove(responder);
        }
    }

    private void hurry() {
        held.values().forEach(channel.eventLoop()::execute);
        held.clear();
    }

    void drain() {
        if (session == null) {
            close();
        } else if (!draining) {
            draining = true;
            hurry();
            session.drain();
        }
    }

    /** Netty closes a connection that is read after its client's half-close. */
    void setReading(boolean wanted) {
        if (wanted != channel.config().isAutoRead() && !isInputClosed()) {
            channel.config().setAutoRead(wanted);
        }
    }

    boolean isInputClosed() {
        return ((DuplexChannel) channel).isInputShutdown();
    }

    /** Closes once all that was written has been sent. */
    void closeAfterWrites() {
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> close());
    }

    String date() {
        return loop.date();
    }

    int bodyLimit(String target) {
        return loop.limits().bodyLimit(target);
    }

    boolean owesAnswer() {
        return session != null && session.owesAnswer();
    }

    long activeAtMs() {
        return activeAtMs;
    }

    long bufferedBytes() {
        return bufferedBytes;
    }

    void sweep() {
        countUnsent();
        if (loop.nowMs() - activeAtMs > loop.limits().idleMs()) {
            closeIdle();
        } else if (session != null) {
            session.expireRequests(loop.nowMs() - loop.limits().requestMs());
        }
    }

    void closeIdle() {
        if (session != null) {
            session.takeNoMore();
        }
        close();
    }

    void close() {
        if (!closed) {
            closed = true;
            loop.forget(this);
            channel.close();
            hurry();
        }
    }
}
