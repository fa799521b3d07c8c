package pay.tessaly.cluster.placement;

import java.util.Map;
import java.util.OptionalLong;

/** When a trailing archive's last cut was taken. It is a setting only while that is long ago, since the store may be down and leaders change. */
public final class LastCut {
    /** It counts only for the cluster and the archive's epoch that it was noted in. */
    private record Note(long clusterId, int epoch, long atMs) {
        static Note parse(String text) {
            String[] words = text.split(" ", 3);
            return new Note(Long.parseLong(words[0]), Integer.parseInt(words[1]), Long.parseLong(words[2]));
        }

        String text() {
            return clusterId + " " + epoch + " " + atMs;
        }
    }

    private static final Setting<Note> SETTING =
            Setting.of(ArchiveSetting.PREFIX + "-last-cut", Note::parse, Note::text);

    private LastCut() {}

    /** A time of day. */
    public static OptionalLong of(Placement placement) {
        return SETTING.findIn(placement).stream()
                .filter(note -> note.equals(noteIn(placement, note.atMs)))
                .mapToLong(Note::atMs)
                .findAny();
    }

    public static Map<String, String> noting(Placement placement, long atMs) {
        return SETTING.to(noteIn(placement, atMs));
    }

    public static Map<String, String> forgetting() {
        return SETTING.removal();
    }

    private static Note noteIn(Placement placement, long atMs) {
        ArchiveSetting archive = ArchiveSetting.latest(placement);
        return new Note(placement.clusterId(), archive == null ? 0 : archive.epoch(), atMs);
    }
}
