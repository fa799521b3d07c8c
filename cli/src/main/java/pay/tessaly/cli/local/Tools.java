package pay.tessaly.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs short system commands. */
public final class Tools {
    private Tools() {}

    /** Returns the command's output, or fails with it. */
    public static String run(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new CommandFailure(String.join(" ", command) + " failed: " + output.strip());
            }
            return output;
        } catch (IOException e) {
            throw new CommandFailure("can't run " + command[0] + ": " + e.getMessage(), e);
        }
    }
}
