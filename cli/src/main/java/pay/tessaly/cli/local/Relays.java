package pay.tessaly.cli.local;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * TCP relays that the nodes advertise in place of their own ports, so that links can be cut or delayed without privileges.
 *
 * <p>A cut holds bytes back and closes nothing, as a dead switch does. A node's own calls pass through its peers'
 * relays, so each relay asks the kernel which process made the connection.
 */
public final class Relays implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 * 1024;
    private static final int BACKLOG = 1024;

    private final List<Supplier<Optional<Long>>> pids;
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final int[] isolations;
    private final Duration[][] delays;

    Relays(Ports ports, List<Supplier<Optional<Long>>> pids) throws IOException {
        this.pids = pids;
        isolations = new int[ports.nodes()];
        delays = new Duration[ports.nodes()][ports.nodes()];
        Arrays.stream(delays).forEach(row -> Arrays.fill(row, Duration.ZERO));
        for (int node = 0; node < ports.nodes(); node++) {
            ServerSocket listener = new ServerSocket();
            listener.bind(new InetSocketAddress(Ports.HOST, ports.relay(node)), BACKLOG);
            listeners.add(listener);
            int target = node;
            Thread.startVirtualThread(() -> accept(listener, target, ports.listen(target)));
        }
    }

    public synchronized void isolate(int node) {
        isolations[node]++;
    }

    public synchronized void reconnect(int node) {
        isolations[node]--;
        notifyAll();
    }

    /** Adds to the delay of what one node sends to another. A negative one takes it back. */
    public synchronized void addDelay(int source, int target, Duration delay) {
        delays[source][target] = delays[source][target].plus(delay);
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
    }

    private void accept(ServerSocket listener, int target, int targetPort) {
        try {
            while (true) {
                Socket caller = listener.accept();
                Thread.startVirtualThread(() -> relay(caller, target, targetPort));
            }
        } catch (IOException closed) {
            // The cluster is being stopped.
        }
    }

    private void relay(Socket caller, int target, int targetPort) {
        try (caller) {
            // With no owner the caller has hung up already. Passing its bytes on could carry them across a cut.
            Optional<Integer> owner = owner(caller);
            if (owner.isPresent()) {
                int source = owner.get();
                awaitLink(source, target);
                try (Socket callee = new Socket(Ports.HOST, targetPort)) {
                    Thread.startVirtualThread(() -> pump(callee, caller, target, source));
                    pump(caller, callee, source, target);
                }
            }
        } catch (IOException | InterruptedException targetIsDown) {
            // Closing the caller's connection tells it so.
        }
    }

    private Optional<Integer> owner(Socket caller) {
        return Proc.socketName(caller.getPort(), caller.getLocalPort())
                .flatMap(socket -> IntStream.range(0, pids.size())
                        .boxed()
                        .filter(node -> pids.get(node)
                                .get()
                                .filter(pid -> Proc.hasOpen(pid, socket))
                                .isPresent())
                        .findFirst());
    }

    private void pump(Socket from, Socket to, int source, int target) {
        DelayLine line = new DelayLine();
        Thread receiver = Thread.startVirtualThread(() -> receive(from, line, source, target));
        try (from;
                OutputStream output = to.getOutputStream()) {
            to.setTcpNoDelay(true);
            while (true) {
                byte[] bytes = line.take();
                awaitLink(source, target);
                if (bytes.length == 0) {
                    return;
                }
                output.write(bytes);
            }
        } catch (IOException | InterruptedException broken) {
            // Both sockets are closed now, which ends the other direction too.
        } finally {
            receiver.interrupt();
        }
    }

    /** An empty chunk marks the end, so that a close arrives as late as bytes do. */
    private void receive(Socket from, DelayLine line, int source, int target) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try {
            int length;
            do {
                length = read(from, buffer);
                line.put(Arrays.copyOf(buffer, length), delay(source, target));
            } while (length > 0);
        } catch (InterruptedException broken) {
            // Nobody is left to take the bytes.
        }
    }

    private static int read(Socket from, byte[] buffer) {
        try {
            return Math.max(0, from.getInputStream().read(buffer));
        } catch (IOException reset) {
            return 0;
        }
    }

    private synchronized Duration delay(int source, int target) {
        return delays[source][target];
    }

    /** Nodes that are cut off together can't reach each other either. */
    private synchronized void awaitLink(int source, int target) throws InterruptedException {
        while (source != target && (isolations[source] > 0 || isolations[target] > 0)) {
            wait();
        }
    }
}
