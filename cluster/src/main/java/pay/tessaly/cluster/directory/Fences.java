package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;

/**
 * The placement's version at the last word of an operator on each subject. Subjects share a fixed number of slots, and a
 * collision only makes a caller send its change again.
 */
final class Fences {
    private static final int SLOTS = 1024;

    private final SortedMap<Integer, Long> versions = new TreeMap<>();

    static Fences ofAllSubjects(long version) {
        Fences fences = new Fences();
        IntStream.range(0, SLOTS).forEach(slot -> fences.versions.put(slot, version));
        return fences;
    }

    boolean stop(DirectoryCommand.Fenced command) {
        return command.subjects().stream()
                .anyMatch(subject -> versions.getOrDefault(slotOf(subject), 0L) > command.seenVersion());
    }

    void raise(List<String> subjects, long version) {
        subjects.forEach(subject -> versions.put(slotOf(subject), version));
    }

    private static int slotOf(String subject) {
        return Math.floorMod(subject.hashCode(), SLOTS);
    }

    /** It ends the image, and takes no room before V0_6. */
    void write(Encoder image) {
        versions.forEach((slot, version) -> image.number(slot).number(version));
    }

    void load(Decoder image) {
        while (image.remaining() > 0) {
            versions.put(image.count(), image.number());
        }
    }
}
