package pay.tessaly.cli;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cluster.host.ObjectStore;
import pay.tessaly.cluster.io.BucketStore;

/** A SeaweedFS server on loopback, with one bucket and a dummy key. */
final class Seaweed implements AutoCloseable {
    static final Map<String, String> CREDENTIALS =
            Map.of(BucketStore.KEY_ID_VARIABLE, "dummy", BucketStore.SECRET_VARIABLE, "dummy-secret");

    private static final List<String> SERVERS = List.of("s3", "master", "volume", "filer");

    private final Path folder;
    private final List<URI> addresses = Ports.random(2 * SERVERS.size()).nodeUrls();
    private Tpay server;

    Seaweed(Path parent) throws Exception {
        folder = Files.createDirectory(parent.resolve("seaweedfs"));
        Files.writeString(folder.resolve("s3.json"), """
                {"identities": [{"name": "tpay", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "dummy", "secretKey": "dummy-secret"}]}]}""");

        start();
    }

    /** An admin's first write makes the bucket. */
    void start() throws Exception {
        List<String> arguments = new ArrayList<>(List.of(
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-volume.preStopSeconds=0",
                "-s3",
                "-s3.config=s3.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
        Iterator<URI> ports = addresses.iterator();
        for (String name : SERVERS) {
            arguments.add("-%s.port=%d".formatted(name, ports.next().getPort()));
            arguments.add("-%s.port.grpc=%d".formatted(name, ports.next().getPort()));
        }
        server = Tpay.startProgram(
                "weed", folder, Map.of("AWS_EC2_METADATA_DISABLED", "true"), arguments.toArray(String[]::new));
        ObjectStore store = new BucketStore(url(""), CREDENTIALS);
        try {
            // A server that has just started takes one write at once, and then stalls for some seconds.
            for (String name : List.of("first", "second", "third")) {
                SmallCluster.await(
                        "SeaweedFS takes a write",
                        () -> store.put(name, new byte[1])
                                .handle((_, failure) -> failure == null)
                                .join());
            }
        } catch (AssertionError late) {
            close();
            throw new AssertionError(Files.readString(server.log()), late);
        }
    }

    String url(String prefix) {
        return "s3://tpay/" + prefix + "?endpoint=" + addresses.getFirst();
    }

    @Override
    public void close() {
        server.process().destroyForcibly().onExit().join();
    }
}
