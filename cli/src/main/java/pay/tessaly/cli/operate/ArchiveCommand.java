package pay.tessaly.cli.operate;

import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.ArchiveEnabling;
import pay.tessaly.cli.local.ArchiveReport;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "archive", description = "Turn on the archive, from which a restore loses nothing that was confirmed.")
public final class ArchiveCommand extends RemoteCommand {
    @Command(
            name = "enable",
            description = {
                "Upload the history while payments go on, and from then on confirm nothing before the archive has it.",
                "It waits until the archive is on. Interrupting it doesn't stop the upload."
            })
    int enable(
            @Parameters(
                            paramLabel = "URL",
                            description =
                                    "A folder that all nodes share, or 's3://BUCKET/PREFIX?endpoint=URL&region=REGION'.")
                    String url,
            @Option(
                            names = "--replace",
                            description = "Give up the archive that the cluster has, as when its store is lost."
                                    + " Nothing protects the cluster until the new one is on.")
                    boolean replace,
            @Option(
                            names = "--trailing",
                            description =
                                    "Let nothing wait for it. A restore then loses the last seconds, and needs `tpay recover`.")
                    boolean trailing)
            throws InterruptedException {
        return say(enabling().enable(ArchiveEnabling.addressOf(url), replace, trailing));
    }

    @Command(
            name = "trail",
            description = {
                "Stop waiting for the archive, even while its store is down.",
                "A restore then loses the last seconds, or all since the store failed.",
                "If it is down, first make sure that nobody has taken the cluster over from it."
            })
    int trail() throws InterruptedException {
        ArchiveReport report = enabling().setWaiting(false);
        System.err.println(
                "From now on a restore loses what the store lacks: a few seconds, or everything since it failed if it is down.\n"
                        + "While it is down, answers wait until the first new sale shows in the settlement feed.");
        return say(report);
    }

    @Command(
            name = "wait",
            description = "Confirm nothing before a trailing archive has it, so that a restore loses nothing again.")
    int waitAgain() throws InterruptedException {
        return say(enabling().setWaiting(true));
    }

    @Command(
            name = "keep-local",
            description = {
                "Keep each node's disk within a budget. The oldest history leaves once two stores have it, and the archive can't be turned off.",
                "Old checkouts can still be read, repeated, refunded and charged back."
            })
    int keepLocal(
            @Parameters(
                            paramLabel = "SIZE",
                            converter = KeptSize.Converter.class,
                            description =
                                    "How much each node's data may take, such as 20GB. With all, nothing more leaves.")
                    KeptSize size,
            @Option(
                            names = "--spare",
                            paramLabel = "URL",
                            description =
                                    "Another bucket or folder for the second copy, so that it outlives the loss of the archive's. It is required the first time.")
                    @Nullable
                    String spare)
            throws InterruptedException {
        Long bytes = size.bytes().isEmpty() ? null : size.bytes().getAsLong();
        return say(new ArchiveReport(remote().call(
                        "PUT",
                        ArchiveReport.PATH + "/keep-local",
                        Remote.fields(
                                "bytes",
                                bytes,
                                "spare_url",
                                spare == null ? null : ArchiveEnabling.addressOf(spare)))));
    }

    private ArchiveEnabling enabling() {
        return new ArchiveEnabling(
                (method, path, json) -> remote().send(method, path, json).json(), System.err::println);
    }

    private int say(ArchiveReport report) {
        output.say(report.json(), report.summary() + report.tiering());
        return 0;
    }

    @Command(name = "cancel", description = "Give up turning it on, or turn a trailing archive off.")
    int cancel() throws InterruptedException {
        return say(new ArchiveReport(remote().call("DELETE", ArchiveReport.PATH)));
    }

    @Command(
            name = "status",
            description =
                    "Show its state and lag. Exits 1 unless it is on or trailing, every node can use it, and evicted history has a second store.")
    int status() throws InterruptedException {
        ArchiveReport report = new ArchiveReport(remote().get(ArchiveReport.PATH));
        output.say(report.json(), String.join("\n", report.lines()));
        return report.isOn() && !report.hasProblems() && !report.needsSpare() ? 0 : 1;
    }
}
