package pay.tessaly.http;

import io.netty.channel.Channel;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds an accepted connection to the server's limits, whichever protocol it speaks. */
final class ServerConnection {
    /** The protocol's side of the connection. */
    interface Session {
        boolean owesAnswer();

        /** Gives up on requests that began before this time and still aren't whole. */
        void expireRequests(long begunBeforeMs);
    }

    private final ServerLoop loop;
    private final Channel channel;
    private @Nullable Session session;
    private long bufferedBytes;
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

    void dispatch(Request request, Consumer<Response> respond) {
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
        if (loop.nowMs() - activeAtMs > loop.limits().idleMs()) {
            close();
        } else if (session != null) {
            session.expireRequests(loop.nowMs() - loop.limits().requestMs());
        }
    }

    void close() {
        if (!closed) {
            closed = true;
            loop.forget(this);
            channel.close();
        }
    }
}
