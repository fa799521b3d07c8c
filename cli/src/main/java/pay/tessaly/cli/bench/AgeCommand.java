package pay.tessaly.cli.bench;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "age",
        description = "Pad the indexes of stopped test nodes, as if their cluster had taken very many checkouts.",
        footer = {
            "",
            "No checkout or entry is added. Each report of `load` then says that the indexes are padded.",
            "Each checkout takes 24 bytes of disk on each replica."
        })
public final class AgeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DATA", arity = "1..*", description = "The nodes' data folders.")
    private List<Path> folders;

    @Option(
            names = "--checkouts",
            required = true,
            paramLabel = "N",
            description = "For the whole cluster. With 0, the padding is removed.")
    private long checkouts;

    @Override
    public Integer call() {
        new Aging("--checkouts", checkouts).pad(folders);
        return 0;
    }
}
