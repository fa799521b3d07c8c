package pay.tessaly.cli.operate;

import pay.tessaly.cli.local.ArchiveEnabling;
import pay.tessaly.cli.local.ArchiveReport;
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
                    boolean replace)
            throws InterruptedException {
        ArchiveReport report = new ArchiveEnabling(
                        (method, path, json) ->
                                remote().send(method, path, json).json(),
                        System.err::println)
                .enable(ArchiveEnabling.addressOf(url), replace);
        output.say(report.json(), report.summary());
        return 0;
    }

    @Command(name = "cancel", description = "Give up turning it on. An archive that is on stays on.")
    int cancel() throws InterruptedException {
        ArchiveReport report = new ArchiveReport(remote().call("DELETE", ArchiveReport.PATH));
        output.say(report.json(), report.summary());
        return 0;
    }

    @Command(
            name = "status",
            description = "Show its state and lag. Exits 1 unless it is on, and every node can use it.")
    int status() throws InterruptedException {
        ArchiveReport report = new ArchiveReport(remote().get(ArchiveReport.PATH));
        output.say(report.json(), String.join("\n", report.lines()));
        return report.isOn() && !report.hasProblems() ? 0 : 1;
    }
}
