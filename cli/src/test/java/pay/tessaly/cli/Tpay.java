package pay.tessaly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.cli.local.Ports;
import pay.tessaly.cli.local.UpState;

/** A command run through the launcher, as a user would run it. */
record Tpay(Process process, Path log) implements AutoCloseable {
    private static final Path LAUNCHER = Path.of(System.getProperty("tpay.launcher"));
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    static Tpay start(Path folder, Map<String, String> environment, String... arguments) throws IOException {
        return startProgram(LAUNCHER.toString(), folder, environment, arguments);
    }

    static Tpay startProgram(String program, Path folder, Map<String, String> environment, String... arguments)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(program));
        command.addAll(List.of(arguments));
        Path log = Files.createTempFile(folder, "command", ".log");
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        // A developer's own exports would point the commands at their cluster.
        builder.environment().keySet().removeAll(List.of("TPAY_URL", "TPAY_KEY", "TPAY_ADMIN_KEY"));
        builder.environment().put("TPAY_REHEARSAL", "off");
        builder.environment().putAll(environment);
        return new Tpay(builder.start(), log);
    }

    static Tpay start(Path folder, String... arguments) throws IOException {
        return start(folder, Map.of(), arguments);
    }

    /** On ports of its own, since test classes run side by side and would all pick the usual ones at once. */
    static Tpay up(Path folder) throws IOException {
        UpState.create(folder.resolve(UpState.USUAL_FOLDER), Ports.random(3));
        return start(folder, "up");
    }

    static String workload(String name) {
        return inCheckout("workloads/" + name + ".json");
    }

    static String inCheckout(String path) {
        return LAUNCHER.resolveSibling(path).toString();
    }

    /** Returns everything that it printed. */
    String expectExit(int status) throws IOException, InterruptedException {
        boolean ended = process.waitFor(PATIENCE);
        String output = Files.readString(log);
        assertThat(ended).as("ended in time:%n%s", output).isTrue();
        assertThat(process.exitValue()).as("exit status after:%n%s", output).isEqualTo(status);
        return output;
    }

    /** Waits until it prints a match, and returns the first group. */
    String await(String regex) throws IOException, InterruptedException {
        Pattern pattern = Pattern.compile(regex);
        long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            String output = Files.readString(log);
            Matcher match = pattern.matcher(output);
            if (match.find()) {
                return match.group(1);
            }
            assertThat(process.isAlive() && System.nanoTime() < deadlineNanos)
                    .as("printed %s in:%n%s", regex, output)
                    .isTrue();
            Thread.sleep(50);
        }
    }

    @Override
    public void close() {
        process.destroy();
        process.onExit().join();
    }
}
