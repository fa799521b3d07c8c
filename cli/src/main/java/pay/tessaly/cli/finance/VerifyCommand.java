package pay.tessaly.cli.finance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import pay.tessaly.cli.local.CommandFailure;
import pay.tessaly.cli.remote.Output;
import pay.tessaly.cli.remote.Remote;
import pay.tessaly.cli.remote.RemoteCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
        name = "verify",
        description =
                "Check every ledger replica against its journal. It recomputes hash chains and balances, compares the replicas, and exits 0 only if all agree.")
public final class VerifyCommand extends RemoteCommand implements Callable<Integer> {
    private static final int HEADS_VERSION = 1;
    private static final int POLLS_PER_REPORT = 20;

    @Option(names = "--save", paramLabel = "FILE", description = "If all is well, write the chains' heads here.")
    private @Nullable Path save;

    @Option(
            names = "--since",
            paramLabel = "FILE",
            description = "Also check that the chains extend these saved heads.")
    private @Nullable Path since;

    @Override
    public Integer call() throws InterruptedException, IOException {
        JsonNode report = await(since == null ? Map.of() : Map.of("heads", savedHeads(since)));
        boolean passed = report.path("status").asString().equals("passed");
        if (passed && save != null) {
            Files.writeString(save, headsOf(report).toPrettyString());
        }
        if (!output.isJson()) {
            output.list(report.path("shards"), "ledger_shard", "entries", "accounts", "replicas_checked", "head");
            for (JsonNode shard : report.path("shards")) {
                shard.path("faults")
                        .forEach(fault -> Output.OUT.println(
                                "FAULT on shard " + shard.path("ledger_shard") + ": " + fault.asString()));
            }
        }
        output.say(report, passed ? "PASS" : "FAIL");
        return passed ? 0 : 1;
    }

    private JsonNode await(Map<String, Object> body) throws InterruptedException {
        Remote node = remote();
        String path = "/v1/verifications/" + UUID.randomUUID();
        for (int polls = 1; ; polls++) {
            JsonNode report = node.put(path, body);
            if (!report.path("status").asString().equals("running")) {
                return report;
            }
            if (polls % POLLS_PER_REPORT == 0) {
                long read = report.path("shards")
                        .valueStream()
                        .mapToLong(shard -> shard.path("entries_read").asLong())
                        .sum();
                System.err.printf("%,d entries read from the replicas%n", read);
            }
            Thread.sleep(Remote.POLL);
        }
    }

    private static JsonNode headsOf(JsonNode report) {
        ObjectNode file = JsonMapper.shared().createObjectNode().put("version", HEADS_VERSION);
        ArrayNode heads = file.putArray("heads");
        report.path("shards")
                .forEach(shard -> heads.add(shard.asObject().deepCopy().retain("ledger_shard", "entries", "head")));
        return file;
    }

    private static JsonNode savedHeads(Path file) throws IOException {
        try {
            JsonNode saved = JsonMapper.shared().readTree(Files.readAllBytes(file));
            if (saved.path("version").asInt(0) == HEADS_VERSION && saved.has("heads")) {
                return saved.path("heads");
            }
        } catch (JacksonException _) {
            // Reported below.
        }
        throw new CommandFailure(file + " is not a version " + HEADS_VERSION + " file of heads, as --save writes it");
    }
}
