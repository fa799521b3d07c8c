package pay.tessaly.gatewaysimulator;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.LongFunction;
import pay.tessaly.gatewaysimulator.rules.SimulatedGateway;

/** Keeps a gateway's operations from an orderly stop to the next start. */
record StateFile(Path file) {
    private static final int VERSION = 3;

    void save(SimulatedGateway gateway) {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        try {
            try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(draft)))) {
                out.writeInt(VERSION);
                out.writeLong(gateway.salt());
                gateway.save(out);
            }
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("can't write " + file + ": " + e, e);
        }
    }

    boolean exists() {
        return Files.exists(file);
    }

    SimulatedGateway load(LongFunction<SimulatedGateway> withSalt, long nowUs) {
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            int version = in.readInt();
            if (version < 1 || version > VERSION) {
                throw new IOException("it has format version " + version + ", and this build reads up to " + VERSION);
            }
            SimulatedGateway gateway = withSalt.apply(in.readLong());
            gateway.load(in, version, nowUs);
            return gateway;
        } catch (IOException e) {
            throw new UncheckedIOException("can't read " + file + ": " + e, e);
        }
    }

    /** A gateway that is killed must start empty: from an old state it would issue ids that it has issued already. */
    void forget() {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            throw new UncheckedIOException("can't delete " + file + ": " + e, e);
        }
    }
}
