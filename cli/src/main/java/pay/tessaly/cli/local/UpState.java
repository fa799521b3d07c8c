package pay.tessaly.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** What {@code up} keeps beside the nodes' data, so that it comes back with the same addresses and keys. */
public record UpState(int version, Ports ports, Secrets secrets) {
    public static final String FILE_NAME = "up.json";
    public static final Path USUAL_FOLDER = Path.of("tpay-data");
    private static final int VERSION = 1;
    private static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .build();

    public static Optional<UpState> find(Path folder) {
        return Optional.of(folder.resolve(FILE_NAME)).filter(Files::exists).map(UpState::load);
    }

    public static UpState create(Path folder, Ports ports) throws IOException {
        return create(folder, ports, Secrets.fresh());
    }

    public static UpState create(Path folder, Ports ports, Secrets secrets) throws IOException {
        UpState state = new UpState(VERSION, ports, secrets);
        Files.createDirectories(
                folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path draft = Files.createTempFile(
                folder,
                FILE_NAME,
                null,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(
                draft, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(state), StandardOpenOption.SYNC);
        Files.move(draft, folder.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
        return state;
    }

    private static UpState load(Path file) {
        try {
            JsonNode tree = JSON.readTree(file);
            if (tree.path("version").asInt(0) != VERSION) {
                throw new CommandFailure("%s has format version '%s', but this build reads version %d"
                        .formatted(file, tree.path("version"), VERSION));
            }
            return JSON.treeToValue(tree, UpState.class);
        } catch (JacksonException e) {
            throw new CommandFailure("can't read " + file + ": " + e.getOriginalMessage(), e);
        }
    }
}
