package pay.tessaly.cli.local;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** A cluster's block of loopback ports. From 7000: the gateway on 7000, clients on 7101..., peers on 7201... */
public record Ports(int first, int nodes) {
    static final String HOST = "127.0.0.1";
    private static final int MAX_PORT = 65_535;
    private static final int MAX_ATTEMPTS = 200;
    private static final int USUAL_FIRST = 7000;
    // Below the kernel's range for outgoing connections, which could take a killed node's port before it restarts.
    private static final int RANDOM_FROM = 10_000;
    private static final int RANDOM_TO = 28_000;
    private static final List<DatagramSocket> RESERVED = new CopyOnWriteArrayList<>();

    /** The block from 7000, or the nearest free one after it. */
    public static Ports usual(int nodes) {
        return firstFree(IntStream.iterate(USUAL_FIRST, first -> first + 10), nodes);
    }

    /** Exactly the block that starts here. */
    public static Ports from(int first, int nodes) {
        Ports ports = new Ports(first, nodes);
        if (first < 1 || first > MAX_PORT || ports.relay(nodes - 1) > MAX_PORT || !ports.areFree()) {
            throw new CommandFailure("some of the ports from %d to %d are in use or don't exist"
                    .formatted(first, ports.relay(nodes - 1)));
        }
        return ports;
    }

    public static Ports random(int nodes) {
        return firstFree(ThreadLocalRandom.current().ints(RANDOM_FROM, RANDOM_TO), nodes);
    }

    public boolean areFree() {
        return all().allMatch(Ports::isFree);
    }

    /**
     * Holds the same numbers in UDP until this process ends. The TCP ports are free while a node starts or is down, and
     * another cluster on this machine would choose them meanwhile.
     */
    private boolean reserve() {
        List<DatagramSocket> held = new ArrayList<>();
        try {
            for (int port : all().toArray()) {
                held.add(new DatagramSocket(new InetSocketAddress(HOST, port)));
            }
        } catch (IOException taken) {
            held.forEach(DatagramSocket::close);
            return false;
        }
        RESERVED.addAll(held);
        return true;
    }

    private IntStream all() {
        return IntStream.concat(
                IntStream.of(gateway()),
                IntStream.range(0, nodes).flatMap(node -> IntStream.of(http(node), listen(node), relay(node))));
    }

    /** Without TLS. */
    public List<URI> nodeUrls() {
        return IntStream.range(0, nodes)
                .mapToObj(node -> URI.create("http://" + address(http(node))))
                .toList();
    }

    public int gateway() {
        return first;
    }

    int http(int node) {
        return port(1, node);
    }

    int listen(int node) {
        return port(2, node);
    }

    int relay(int node) {
        return port(3, node);
    }

    static String address(int port) {
        return HOST + ":" + port;
    }

    private int port(int row, int node) {
        return first + row * Math.max(100, nodes) + node + 1;
    }

    private static Ports firstFree(IntStream candidates, int nodes) {
        return candidates
                .limit(MAX_ATTEMPTS)
                .mapToObj(first -> new Ports(first, nodes))
                .filter(ports -> ports.areFree() && ports.reserve())
                .findFirst()
                .orElseThrow(() -> new CommandFailure("found no free block of ports for " + nodes + " nodes"));
    }

    private static boolean isFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(HOST, port));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }
}
