package pay.tessaly.cli.operate;

import static pay.tessaly.client.Paths.path;

import java.util.List;
import java.util.concurrent.Callable;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Pauses or resumes some kinds of new work, and prints the state of all. */
public abstract class IntakeCommand extends RemoteCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "KIND",
            defaultValue = "checkouts",
            description = "checkouts (the default), refunds or payouts; one or more.")
    private List<String> kinds;

    @Command(name = "pause", description = "Refuse new work with a retriable 503. Work that is open finishes.")
    public static final class Pause extends IntakeCommand {}

    @Command(name = "resume", description = "Accept new work again.")
    public static final class Resume extends IntakeCommand {}

    @Override
    public Integer call() throws InterruptedException {
        for (String kind : kinds) {
            remote().call("POST", path("/v1/intake/{}/{}", kind, command.name()));
        }
        output.object(remote().get("/v1/intake"));
        return 0;
    }
}
