package pay.tessaly.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Passes connections on to a port on loopback, as a NAT does, or as a proxy does after a {@code CONNECT}. */
final class Middlebox implements AutoCloseable {
    final AtomicInteger accepted = new AtomicInteger();
    final AtomicInteger closed = new AtomicInteger();
    final List<String> tunnelsAsked = new CopyOnWriteArrayList<>();

    private final ServerSocket listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final int target;
    private final @Nullable Integer connectStatus;
    private volatile int forgotten;
    private volatile int lastServed = Integer.MAX_VALUE;

    /** @param connectStatus what it answers as a proxy, or null if it is none */
    Middlebox(int target, @Nullable Integer connectStatus) throws IOException {
        this.target = target;
        this.connectStatus = connectStatus;
        Thread.startVirtualThread(() -> {
            try {
                while (!listener.isClosed()) {
                    Socket near = listener.accept();
                    int number = accepted.incrementAndGet();
                    Thread.startVirtualThread(() -> serve(near, number));
                }
            } catch (IOException _) {
                // The test is over.
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    /** The connections so far stay open, but nothing passes. */
    void forgetConnections() {
        forgotten = accepted.get();
    }

    /** Any more connections are accepted, but nothing passes, as if their handshakes took for ever. */
    void serveOnly(int connections) {
        lastServed = connections;
    }

    private void serve(Socket near, int number) {
        try (near;
                Socket far = new Socket(InetAddress.getLoopbackAddress(), target)) {
            if (connectStatus != null) {
                tunnelsAsked.add(head(near.getInputStream()));
                near.getOutputStream()
                        .write(("HTTP/1.1 " + connectStatus + " X\r\ncontent-length: 0\r\n\r\n").getBytes(US_ASCII));
            }
            Thread.startVirtualThread(() -> pass(far, near, number));
            pass(near, far, number);
        } catch (IOException _) {
            // Either end has gone.
        }
        closed.incrementAndGet();
    }

    private void pass(Socket from, Socket to, int number) {
        byte[] bytes = new byte[4096];
        try (to) {
            for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
                to.getOutputStream().write(bytes, 0, number > forgotten && number <= lastServed ? count : 0);
            }
        } catch (IOException _) {
            // Either end has gone.
        }
    }

    private static String head(InputStream in) throws IOException {
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append(new String(in.readNBytes(1), US_ASCII));
        }
        return head.toString();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
