package pay.tessaly.cli.backup;

import static java.util.Objects.requireNonNullElseGet;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.cli.local.CommandFailure;

/** What a manifest says of one file. A file's own checksums can't show that it belongs to another backup. */
record BackupFile(String name, String sha256) implements Encodable {
    /** @param known those that have been read already, by name */
    static List<BackupFile> allIn(Path folder, Map<String, BackupFile> known) throws IOException {
        try (Stream<Path> files = Files.walk(folder.resolve("shards"))) {
            return files.filter(Files::isRegularFile).sorted().toList().parallelStream()
                    .map(file -> folder.relativize(file).toString())
                    .map(name -> requireNonNullElseGet(known.get(name), () -> of(folder, name)))
                    .toList();
        }
    }

    private static BackupFile of(Path folder, String name) {
        try {
            return new BackupFile(name, sha256(folder.resolve(name)));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    boolean isIn(Path folder) {
        try {
            return sha256(folder.resolve(name)).equals(sha256);
        } catch (IOException _) {
            return false;
        }
    }

    void requireIn(Path folder) throws IOException {
        Path file = folder.resolve(name);
        if (!Files.isRegularFile(file)) {
            throw new CommandFailure(name + " is missing from the backup");
        }
        if (!sha256(file).equals(sha256)) {
            throw new CommandFailure(
                    name + " isn't the file that the manifest names: it is damaged, cut short or from another backup");
        }
    }

    private static String sha256(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            new DigestInputStream(in, digest).transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    @Override
    public void write(Encoder out) {
        out.text(name).text(sha256);
    }

    static BackupFile read(Decoder in) {
        return new BackupFile(in.text(), in.text());
    }
}
