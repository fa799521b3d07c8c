package pay.tessaly.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Turns a cluster's archive on, and waits until it protects the cluster. */
public record ArchiveEnabling(Caller cluster, Consumer<String> progress) {
    /** Beside the nodes' data folders, and named from those, so that the whole can be moved or copied. */
    private static final String LOCAL_FOLDER = "archive";

    private static final Duration POLL = Duration.ofMillis(200);
    private static final Duration PROGRESS_EVERY = Duration.ofSeconds(5);

    /** Gives the body of a 200, or fails the command. */
    @FunctionalInterface
    public interface Caller {
        JsonNode send(String method, String path, String json) throws InterruptedException;
    }

    /** Through one node, within the deadline of a founding. */
    public static ArchiveEnabling during(Founding founding, AdminClient node, Consumer<String> progress) {
        return new ArchiveEnabling(
                (method, path, json) ->
                        founding.retry(() -> node.send(method, path, json)).json(),
                progress);
    }

    /** For the nodes of {@code up}, {@code demo} and {@code bench}. An archive that was deleted is made anew. It returns once every node can use it. */
    void keepIn(Path folder, boolean trails) throws InterruptedException {
        boolean isEmpty;
        try (Stream<Path> content = Files.list(Files.createDirectories(folder.resolve(LOCAL_FOLDER)))) {
            isEmpty = content.findAny().isEmpty();
        } catch (IOException e) {
            throw new CommandFailure("can't use " + folder.resolve(LOCAL_FOLDER) + " for the archive: " + e, e);
        }
        String url = "../" + LOCAL_FOLDER;
        ArchiveReport report = report();
        boolean isThere = report.json().path("url").asString("").equals(url);
        if (report.isOff() || isThere) {
            await(enable(url, isThere && isEmpty, trails), latest -> !latest.hasProblems());
        }
    }

    /** What someone has typed, as the nodes must be told it. A folder is made if its parent is on this machine. */
    public static String addressOf(String typed) {
        if (typed.isBlank()) {
            throw CommandFailure.misuse("the archive's address is empty");
        }
        if (typed.contains(":/")) {
            return typed;
        }
        Path folder;
        try {
            folder = Path.of(typed).toAbsolutePath().normalize();
        } catch (InvalidPathException wrong) {
            throw CommandFailure.misuse("the archive's address is no path: " + wrong.getReason());
        }
        try {
            Files.createDirectory(folder);
        } catch (IOException _) {
            // It is there already, or only the nodes see it. They say what is wrong with it, if anything.
        }
        return folder.toString();
    }

    /**
     * @param replaces whether an archive that the cluster has is given up for it
     * @param trails whether nothing is to wait for it. Otherwise it is of the kind that the cluster has, if any
     */
    public ArchiveReport enable(String url, boolean replaces, boolean trails) throws InterruptedException {
        ObjectNode body = JsonMapper.shared().createObjectNode().put("url", url).put("replace", replaces);
        return putAndAwait(trails ? body.put("wait", false) : body, ArchiveReport::isOn);
    }

    /** To stop waiting needs no store, so that doesn't wait for the store either. */
    public ArchiveReport setWaiting(boolean waits) throws InterruptedException {
        ArchiveReport before = report();
        if (before.isOff()) {
            throw new CommandFailure("the cluster has no archive; `tpay archive enable` turns one on");
        }
        return putAndAwait(
                JsonMapper.shared()
                        .createObjectNode()
                        .put("url", before.json().path("url").asString())
                        .put("wait", waits),
                waits ? ArchiveReport::isOn : ArchiveReport::hasStoppedWaiting);
    }

    private ArchiveReport putAndAwait(JsonNode body, Predicate<ArchiveReport> isDone) throws InterruptedException {
        return await(new ArchiveReport(cluster.send("PUT", ArchiveReport.PATH, body.toString())), isDone);
    }

    private ArchiveReport await(ArchiveReport first, Predicate<ArchiveReport> isDone) throws InterruptedException {
        ArchiveReport report = first;
        long shownNanos = System.nanoTime();
        while (!isDone.test(report)) {
            Thread.sleep(POLL);
            report = report();
            if (System.nanoTime() - shownNanos > PROGRESS_EVERY.toNanos()) {
                if (report.isOff()) {
                    throw new CommandFailure("someone has cancelled the archive");
                }
                shownNanos = System.nanoTime();
                report.lines().forEach(progress);
            }
        }
        return report;
    }

    private ArchiveReport report() throws InterruptedException {
        return new ArchiveReport(cluster.send("GET", ArchiveReport.PATH, ""));
    }
}
