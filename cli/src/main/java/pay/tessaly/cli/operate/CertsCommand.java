package pay.tessaly.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.util.IPAddress;
import pay.tessaly.cli.local.Authority;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.http.Hosts;
import pay.tessaly.http.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certs",
        description = "Make a certificate for each node. On first use it also makes the authority that signs them.",
        footer = {"", "Example: tpay certs --dir certs n1=10.0.0.1 n2=10.0.0.2 n3=10.0.0.3,pay.example.com"})
public final class CertsCommand implements Callable<Integer> {
    private static final Pattern NODE = Pattern.compile("([^=]+)=(.+)");

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "Holds the authority, and a folder for each node.")
    private Path folder;

    @Option(names = "--days", description = "How long the nodes' certificates last. Default: ${DEFAULT-VALUE}.")
    private int days = 365;

    @Parameters(
            arity = "1..*",
            paramLabel = "NAME=HOST[,HOST]",
            description = "A node, and each name or address that clients and other nodes reach it by.")
    private List<String> nodes;

    @Override
    public Integer call() throws IOException {
        if (days < 1 || days > 3650) {
            throw CommandFailure.misuse("--days must be from 1 to 3650");
        }
        Map<String, List<String>> hostsByNode = new LinkedHashMap<>();
        for (String node : nodes) {
            Matcher parts = NODE.matcher(node);
            if (!parts.matches()) {
                throw CommandFailure.misuse("expected NAME=HOST, such as n1=10.0.0.1, but found " + node);
            }
            if (!Ids.isValid(parts.group(1)) || parts.group(1).matches("ca\\.(crt|key)")) {
                throw CommandFailure.misuse("a node's name " + Ids.RULE + ", and be no file of the authority's");
            }
            hostsByNode.put(
                    parts.group(1),
                    Stream.of(parts.group(2).split(",", -1))
                            .map(host -> certified(node, host.strip()))
                            .toList());
        }
        Authority authority = new Authority(folder);
        for (var node : hostsByNode.entrySet()) {
            System.out.println(node.getKey() + ": --tls "
                    + authority.issue(node.getKey(), node.getValue(), Duration.ofDays(days)));
        }
        System.out.println("Clients: " + Trust.VARIABLE + "=" + authority.certificateFile());
        System.out.println(
                "Keep " + folder.resolve("ca.key") + " off the nodes. It is needed only to make more certificates.");
        return 0;
    }

    private static String certified(String node, String host) {
        if (IPAddress.isValid(host)) {
            return host;
        }
        if (host.matches(".*(/.*|:[0-9]+)")) {
            throw CommandFailure.misuse(node + " must have hosts with no port or scheme, such as n1=10.0.0.1");
        }
        String wildcard = host.startsWith("*.") ? "*." : "";
        try {
            return wildcard + Hosts.inCertificate(Hosts.toAscii(host.substring(wildcard.length())));
        } catch (IllegalArgumentException wrong) {
            throw CommandFailure.misuse(node + ' ' + wrong.getMessage());
        }
    }
}
