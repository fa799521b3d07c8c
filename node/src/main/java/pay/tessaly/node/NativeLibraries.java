package pay.tessaly.node;

import com.github.luben.zstd.util.Native;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;

/**
 * Each library unpacks itself into the temporary folder when it is first used. That may be months after the start, at the
 * first archive or HTTPS webhook, and on all nodes at once. If the folder had become full or was gone, they would all stop.
 */
final class NativeLibraries {
    private NativeLibraries() {}

    static void load() {
        load("epoll", Epoll::ensureAvailability);
        load("BoringSSL", OpenSsl::ensureAvailability);
        load("Zstandard", Native::load);
    }

    private static void load(String name, Runnable loader) {
        try {
            loader.run();
        } catch (LinkageError failure) {
            throw new IllegalArgumentException(
                    ("can't load the native library of %s (%s). It is unpacked into %s, which must exist, have room and allow"
                                    + " programs to run. Name another folder with TPAY_JAVA_OPTS=-Djava.io.tmpdir=DIR")
                            .formatted(name, failure.getMessage(), System.getProperty("java.io.tmpdir")),
                    failure);
        }
    }
}
