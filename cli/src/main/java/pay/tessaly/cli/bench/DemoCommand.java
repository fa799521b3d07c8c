package pay.tessaly.cli.bench;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.Founding.Shape;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.load.report.Report;
import pay.tessaly.load.workload.Workload;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Run an audited sale with a flaky gateway and a killed node.")
public final class DemoCommand implements Callable<Integer> {
    private static final int CHECKOUTS_PER_SECOND = 200;

    @Option(names = "--keep", paramLabel = "DIR", description = "Keep data and logs in this new folder.")
    private @Nullable Path keep;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = workload();
        System.out.printf("""
                A sale of %d seconds, at up to %d checkouts a second. The gateway declines cards, loses requests and
                answers, and calls back twice. The busiest node is killed on the way. Afterwards every checkout is
                checked against the ledger and the gateway's own record.

                """, Math.round(workload.durationS()), CHECKOUTS_PER_SECOND);
        Report report = new Bench(
                        workload,
                        CHECKOUTS_PER_SECOND,
                        Shape.SMALLEST,
                        null,
                        keep,
                        false,
                        new LocalCluster.Archiving(null, false),
                        Conditions.IDEAL)
                .run(List.of())
                .report();
        report.print(System.out);
        if (report.passed()) {
            System.out.println("\nThe audit is clean. To call a cluster yourself, run ./tpay up");
        }
        return report.verdict().exitCode();
    }

    private static Workload workload() throws IOException {
        try (InputStream json = Objects.requireNonNull(DemoCommand.class.getResourceAsStream("demo.json"))) {
            return Workload.parse(json.readAllBytes());
        }
    }
}
