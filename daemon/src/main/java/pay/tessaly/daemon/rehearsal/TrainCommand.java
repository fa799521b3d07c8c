package pay.tessaly.daemon.rehearsal;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** The run that the JVM records. The launcher then has the cache made from that record. */
@Command(
        name = "train",
        description =
                "Make the JVM's ahead-of-time cache, so that nodes start faster. Run it once for each release and JDK. It takes about a minute, and writes beside the jars.")
public final class TrainCommand implements Callable<Integer> {
    @Override
    public Integer call() {
        return Rehearsal.play(Rehearsal.CHECKOUTS, () -> "") ? 0 : 1;
    }
}
