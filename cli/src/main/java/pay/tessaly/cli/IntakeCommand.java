package pay.tessaly.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;
import java.util.concurrent.Callable;
import pay.tessaly.cli.local.AdminClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Pauses or resumes some kinds of new work, and prints the state of all. */
abstract class IntakeCommand implements Callable<Integer> {
    @Mixin
    private NodeAccess access;

    @Spec
    private CommandSpec command;

    @Parameters(
            paramLabel = "KIND",
            defaultValue = "checkouts",
            description = "checkouts (the default), refunds or payouts; one or more.")
    private List<String> kinds;

    @Command(name = "pause", description = "Refuse new work with a retriable 503. Work that is open finishes.")
    static final class Pause extends IntakeCommand {}

    @Command(name = "resume", description = "Accept new work again.")
    static final class Resume extends IntakeCommand {}

    @Override
    public Integer call() throws InterruptedException {
        AdminClient node = access.client();
        for (String kind : kinds) {
            node.require("POST", "/v1/intake/" + URLEncoder.encode(kind, UTF_8) + "/" + command.name(), "");
        }
        node.require("GET", "/v1/intake", "")
                .forEachEntry((kind, state) -> System.out.println(kind + ": " + state.asString()));
        return 0;
    }
}
