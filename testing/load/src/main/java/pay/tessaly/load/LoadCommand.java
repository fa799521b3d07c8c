package pay.tessaly.load;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.WebUrls;
import pay.tessaly.load.plan.Part;
import pay.tessaly.load.report.Report;
import pay.tessaly.load.workload.InvalidWorkloadException;
import pay.tessaly.load.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** {@code tpay load}. */
@Command(
        name = "load",
        description =
                "Play a workload against a running cluster, and audit it. The cluster must use the simulated gateway.",
        footer = {
            "",
            "Needs TPAY_ADMIN_KEY and TPAY_GATEWAY_KEY. Exits 0 on a pass, 1 on a failure, and 2 if the run was partial or could not be made."
        })
public final class LoadCommand implements Callable<Integer> {
    private static final int NO_VERDICT = 2;
    private static final int MAX_ROUNDS = 10_000;
    private static final int MAX_THREADS = 256;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "The workload file.")
    private Path file;

    @Option(
            names = "--base",
            required = true,
            paramLabel = "RATE",
            description = "Checkouts a second at a rate of 1, over all parts.")
    private double base;

    @Option(names = "--url", required = true, split = ",", paramLabel = "URL", description = "The nodes.")
    private List<URI> nodes;

    @Option(
            names = "--gateway",
            required = true,
            split = ",",
            paramLabel = "URL",
            description = "The simulated gateways.")
    private List<URI> gateways;

    @Option(names = "--json", paramLabel = "OUT", description = "Also write the report to this file.")
    private @Nullable Path json;

    @Mixin
    private WorkloadOptions changes;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Client threads. By default, as many as the rate needs.")
    private int threads;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description =
                    "Play it N times, and audit each round before the next. The gateways forget the earlier ones.")
    private int rounds = 1;

    @Option(names = "--part", paramLabel = "I/N", description = "Play share I of N, counted from 0. Needs --start-at.")
    private String part = "0/1";

    @Option(names = "--start-at", paramLabel = "EPOCH_MS", description = "When to start: the same for every part.")
    private @Nullable Long startAt;

    @Override
    public Integer call() throws InterruptedException {
        LoadRun.Options options = checkedOptions();
        try {
            Workload workload = changes.read(file);
            workload.gatewayKeyTtlS()
                    .ifPresent(ttlS -> System.out.println("The gateway will forget keys after " + ttlS
                            + " s; the nodes' --gateway-key-ttl must say the same."));
            LoadRun run = new LoadRun(
                    workload, base, nodes, gateways, secret("TPAY_ADMIN_KEY"), secret("TPAY_GATEWAY_KEY"), options);
            if (rounds > 1) {
                Rounds sale = new Rounds();
                sale.play(run, rounds, System.out, () -> save(sale.toJson()));
                return sale.verdict().exitCode();
            }
            Report report = run.run(_ -> {});
            report.print(System.out);
            save(report.toJson());
            return report.verdict().exitCode();
        } catch (InvalidWorkloadException | LoadFailure e) {
            spec.commandLine().getErr().println(spec.qualifiedName() + ": " + e.getMessage());
            return NO_VERDICT;
        }
    }

    private void save(JsonNode report) {
        try {
            if (json != null) {
                Files.writeString(json, report.toPrettyString() + "\n");
            }
        } catch (IOException e) {
            throw new LoadFailure("can't write " + json + ": " + e, e);
        }
    }

    private LoadRun.Options checkedOptions() {
        require(base > 0 && Double.isFinite(base), "--base must be a positive number, not " + base);
        require(threads >= 0 && threads <= MAX_THREADS, "--threads must be from 1 to " + MAX_THREADS);
        nodes = nodes.stream().map(url -> base("--url", url)).toList();
        gateways = gateways.stream().map(url -> base("--gateway", url)).toList();
        gateways.forEach(url -> require(
                url.getHost() != null,
                "the JDK's HTTP client can't call a host such as that of " + url + "; give its address"));
        require(
                json == null
                        || (!Files.isDirectory(json)
                                && Files.isDirectory(json.toAbsolutePath().resolveSibling(""))),
                "--json must name a file in a folder that exists, not " + json);
        String partForm = "--part must be I/N with I from 0 to N-1 and N at most " + Part.MAX_COUNT + ", not " + part;
        require(part.matches("[0-9]{1,4}/[0-9]{1,4}"), partForm);
        int index = Integer.parseInt(part.split("/")[0]);
        int count = Integer.parseInt(part.split("/")[1]);
        require(index < count && count <= Part.MAX_COUNT, partForm);
        require(count == 1 || startAt != null, "--part needs --start-at, with the same time for every part");
        require(rounds >= 1 && rounds <= MAX_ROUNDS, "--rounds must be from 1 to " + MAX_ROUNDS);
        require(rounds == 1 || startAt == null, "--rounds can't be used with --part or --start-at");
        return new LoadRun.Options(
                new Part(index, count), threads, startAt == null ? OptionalLong.empty() : OptionalLong.of(startAt));
    }

    private String secret(String name) {
        String value = System.getenv().getOrDefault(name, "");
        require(!value.isBlank(), name + " is not set in the environment");
        return value;
    }

    private URI base(String flag, URI written) {
        try {
            return WebUrls.parseBase(written.toString());
        } catch (IllegalArgumentException wrong) {
            throw new ParameterException(spec.commandLine(), flag + ' ' + wrong.getMessage(), wrong);
        }
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new ParameterException(spec.commandLine(), otherwise);
        }
    }
}
