package pay.tessaly.cli.remote;

import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.AdminClient;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.local.Secrets;
import pay.tessaly.cli.local.UpState;
import pay.tessaly.client.Connection;
import pay.tessaly.client.Retries;
import pay.tessaly.http.WebUrls;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** How every command finds a running cluster and its key. The key is never a flag, which other users could read. */
public final class NodeAccess {
    public static final String URL_VARIABLE = "TPAY_URL";
    public static final String KEY_VARIABLE = "TPAY_KEY";

    /** Enough for a node to restart, or for a shard to elect a leader. */
    private static final Retries RETRIES = Retries.DEFAULT.withDeadline(Duration.ofSeconds(20));

    private static final List<Connection> OPENED = new CopyOnWriteArrayList<>();

    @Option(
            names = "--url",
            paramLabel = "URL[,URL]",
            scope = ScopeType.INHERIT,
            description = "Any nodes. Default: TPAY_URL, or the cluster that `tpay up` runs in this folder. "
                    + "The key comes from TPAY_KEY or TPAY_ADMIN_KEY, and a private authority from TPAY_CA.")
    private @Nullable String urls;

    private record Destination(List<URI> urls, String key) {}

    public Remote connect() {
        try {
            Destination destination = destination();
            Connection connection = open(destination.urls(), destination.key())
                    .actingFor(variable("TPAY_ACTOR").orElse(""));
            OPENED.add(connection);
            return new Remote(connection);
        } catch (IllegalArgumentException e) {
            throw CommandFailure.misuse(String.valueOf(e.getMessage()));
        }
    }

    static Connection open(List<URI> urls, String key) {
        return new Connection(urls, key, RETRIES, HttpClient.newBuilder(), AdminClient::requestTo);
    }

    /** For the end of a command. The JVM would wait 300 ms at its exit for the thread of any HTTP client that is still open. */
    public static void closeAll() {
        OPENED.forEach(Connection::closeNow);
        AdminClient.closeAll();
    }

    /** For a command that is about the one node that it calls, or that paces its own attempts. */
    public AdminClient client() {
        return clients().getFirst();
    }

    /** One for each node that is named. */
    public List<AdminClient> clients() {
        Destination destination = destination();
        return destination.urls().stream()
                .map(url -> new AdminClient(url, destination.key()))
                .toList();
    }

    /** The key that {@code up} saved goes only to the addresses that it saved. */
    private Destination destination() {
        Optional<String> named = Optional.ofNullable(urls).or(() -> variable(URL_VARIABLE));
        Optional<String> key = variable(KEY_VARIABLE, Secrets.ADMIN_KEY_VARIABLE);
        if (named.isPresent()) {
            return new Destination(
                    Arrays.stream(named.get().split(",", -1))
                            .map(NodeAccess::parse)
                            .toList(),
                    key.orElseThrow(() -> new CommandFailure("set TPAY_KEY (or TPAY_ADMIN_KEY) to an API key")));
        }
        UpState up = UpState.find(UpState.USUAL_FOLDER)
                .orElseThrow(() -> new CommandFailure(
                        "no cluster is named. Give --url or set TPAY_URL, or start one here with `tpay up`"));
        return new Destination(up.ports().nodeUrls(), key.orElse(up.secrets().adminKey()));
    }

    private static URI parse(String url) {
        try {
            return WebUrls.parseBase(url);
        } catch (IllegalArgumentException wrong) {
            throw CommandFailure.misuse("expected a URL such as http://127.0.0.1:7101; this one " + wrong.getMessage());
        }
    }

    private static Optional<String> variable(String... names) {
        return Stream.of(names)
                .map(name -> System.getenv().getOrDefault(name, "").strip())
                .filter(value -> !value.isEmpty())
                .findFirst();
    }
}
