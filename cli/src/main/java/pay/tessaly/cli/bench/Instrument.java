package pay.tessaly.cli.bench;

import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import pay.tessaly.cli.local.LocalCluster;
import pay.tessaly.load.LoadRun;
import pay.tessaly.load.report.Report;

/** Something that a run measures only when asked to. */
interface Instrument {
    /** A record, whose components become fields of the JSON report. */
    interface Reading {
        void print(PrintStream out);
    }

    default boolean keepsClientsOff(URI node, LocalCluster cluster) {
        return false;
    }

    /** Called just before the first arrival. */
    void start(LocalCluster cluster, LoadRun load, RunClock clock);

    /** Called after the audit. */
    Reading read(Report report, UsageSampler usage) throws IOException;
}
