package pay.tessaly.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import pay.tessaly.cli.Main;
import pay.tessaly.cli.StubNode;

class RecoverCommandTest {
    private static final String REPLAYING = "{\"stage\": \"replaying\", \"caught_up\": %s, \"unsent\": []}";

    @Test
    void nothingIsBookedUntilTheClusterHasCaughtUp() throws IOException, InterruptedException {
        AtomicInteger reads = new AtomicInteger();
        List<Boolean> caughtUpAtBooking = new CopyOnWriteArrayList<>();
        recover(exchange -> {
            String path = exchange.getRequestURI().getPath();
            boolean isCaughtUp = reads.addAndGet(path.endsWith("/restore") ? 1 : 0) > 2;
            if (path.endsWith("/book")) {
                caughtUpAtBooking.add(isCaughtUp);
            }
            StubNode.answer(exchange, 200, REPLAYING.formatted(isCaughtUp));
        });

        assertThat(caughtUpAtBooking).containsExactly(true);
    }

    @Test
    void theRunsThatResumingWouldPayAreNamed() throws IOException, InterruptedException {
        String runs = """
                {"runs": [{"id": "open", "status": "running"}, {"id": "ended", "status": "canceling"}], "more": false}""";

        String said = recover(exchange -> StubNode.answer(
                exchange,
                200,
                exchange.getRequestURI().getPath().endsWith("/payout-runs") ? runs : REPLAYING.formatted(true)));

        assertThat(said).containsPattern("payout runs .*: open\\R");
    }

    @Test
    void aPauseFromTheBackupIsNamed() throws IOException, InterruptedException {
        String said = recover(exchange -> StubNode.answer(
                exchange,
                200,
                exchange.getRequestURI().getPath().endsWith("/intake")
                        ? "{\"checkouts\": \"paused\", \"refunds\": \"open\"}"
                        : "{\"stage\": \"searching\", \"caught_up\": true}"));

        assertThat(said).contains("`tpay resume checkouts`").doesNotContain("Payments are resumed");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            200 | "stage": "standby", "payouts_wait": true | Next: tpay promote
            409 | "code": "not_promoted", "retriable": false | Next: tpay promote
            200 | "stage": "replaying", "needs_gateways": true, "payouts_wait": true | Next: tpay recover --gateways a,b
            200 | "stage": "replaying", "caught_up": true, "unsent_count": 2, "payouts_wait": true | Next: tpay recover
            200 | "stage": "replaying", "caught_up": true, "payouts_wait": true | Next: tpay recover --resume
            200 | "stage": "searching", "payouts_wait": true | Next: tpay open-payouts --gateways a,b --pending FILE
            200 | "stage": "searching", "payouts_wait": false | Next: tpay recover --finish
            404 | "code": "not_found", "retriable": false | No restore is under way: this cluster was never restored, or its restore is finished.
            """)
    void theStatusNamesTheNextCommandAndChangesNothing(int status, String restore, String line)
            throws IOException, InterruptedException {
        List<String> methods = new CopyOnWriteArrayList<>();
        String said = run("recover --status", 0, exchange -> {
            methods.add(exchange.getRequestMethod());
            if (exchange.getRequestURI().getPath().endsWith("/restore")) {
                StubNode.answer(exchange, status, '{' + restore + '}');
            } else {
                StubNode.answer(exchange, 200, "{\"gateways\": [{\"name\": \"a\"}, {\"name\": \"b\"}]}");
            }
        });

        assertThat(said.lines()).contains(line);
        assertThat(methods).containsOnly("GET");
    }

    @Test
    void aListIsSentThoughThePayoutsAreOpen(@TempDir Path folder) throws IOException, InterruptedException {
        Path list = Files.writeString(folder.resolve("list"), "shop:p:bo:p-1:1\n");
        List<String> sent = new CopyOnWriteArrayList<>();

        String said = run("open-payouts --gateways=a --old-nodes-destroyed --pending=" + list, 0, exchange -> {
            sent.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            StubNode.answer(exchange, 200, """
                    {"cluster": "shop", "stage": "searching", "payouts_wait": false, "payouts": "open", "booked": 1}""");
        });

        assertThat(sent).anyMatch(body -> body.contains("shop:p:bo:p-1:1"));
        assertThat(said).contains("1 of the 1 listed operations are booked as payouts or refunds.");
    }

    /** One call is given up after 20 s. */
    @Test
    void aPromotionWaitsForFeedsThatMakeProgress() throws IOException, InterruptedException {
        List<Instant> asked = new CopyOnWriteArrayList<>();
        String said = run("promote", 0, exchange -> {
            asked.add(Instant.now());
            if (asked.getLast().isAfter(asked.getFirst().plusSeconds(22))) {
                StubNode.answer(exchange, 200, "{\"stage\": \"live\"}");
            } else {
                StubNode.answer(exchange, 503, """
    {"status": 503, "code": "unavailable", "retriable": true, "detail": "the gateways' feeds are being compared (at step %d)"}""".formatted(asked.size()));
            }
        });
        assertThat(said).contains("is the live one");
    }

    @ParameterizedTest
    @CsvSource({
        "payout create s p --currency=USD --amount=5, null",
        "payout create s p --currency=USD --amount=5 --era=first, first",
        "checkout create c --shopper=u --currency=USD --token=t --leg=s:5 --era=first, first",
        "checkout refund c r --seller=s --amount=5 --era=first, first",
        "checkout refund-all c r --era=first, first"
    })
    void aCommandNamesOnlyTheEraThatItIsGiven(String command, String named) throws IOException, InterruptedException {
        List<String> eras = new CopyOnWriteArrayList<>();
        run(command, 1, exchange -> {
            eras.add(String.valueOf(exchange.getRequestHeaders().getFirst("Tpay-Era")));
            exchange.getResponseHeaders().add("Tpay-Era", "second");
            exchange.getResponseHeaders().add("Tpay-New-Within-Ms", "3600000");
            StubNode.answer(exchange, 409, "{\"code\": \"old_era\"}");
        });

        assertThat(eras).containsOnly(named);
    }

    private static String recover(HttpHandler cluster) throws IOException, InterruptedException {
        return run("recover", 0, cluster);
    }

    private static String run(String words, int exitStatus, HttpHandler cluster)
            throws IOException, InterruptedException {
        try (StubNode node = new StubNode(cluster)) {
            String java = ProcessHandle.current().info().command().orElseThrow();
            var command = new ProcessBuilder(java, "-cp", System.getProperty("java.class.path"), Main.class.getName());
            command.command().addAll(List.of((words + " --url=" + node.url()).split(" ", -1)));
            command.environment().put("TPAY_KEY", "key");
            Process recover = command.redirectErrorStream(true).start();
            String said = new String(recover.getInputStream().readAllBytes(), UTF_8);
            assertThat(recover.waitFor()).as(said).isEqualTo(exitStatus);
            return said;
        }
    }
}
