package pay.tessaly.cli.local;

import java.io.Closeable;
import java.io.IOException;

/** Cleans up on Ctrl-C and SIGTERM, which end the JVM without running any try-with-resources. */
public final class OnInterrupt {
    private OnInterrupt() {}

    /** Closes them in the order given. They are closed on a normal exit too, so closing twice must be harmless. */
    public static void close(Closeable... resources) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            for (Closeable resource : resources) {
                try {
                    resource.close();
                } catch (IOException e) {
                    System.err.println("tpay: couldn't clean up: " + e);
                }
            }
        }));
    }
}
