package pay.tessaly.cluster.directory;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;

/** Everything that can change the directory. */
public sealed interface DirectoryCommand extends Encodable {
    /** From the directory's own leader, until the cluster is founded, or after a loss. It is ignored unless it is newer. Only from V0_4 on does it skip versions. */
    record Replace(Placement next) implements DirectoryCommand {}

    /**
     * Sets one of the cluster's settings, or with an empty value removes it. The answer is a version that has it.
     *
     * @param id random, so that a copy that arrives late can't undo a later change
     */
    record Configure(long id, String name, String value) implements DirectoryCommand {
        public static <T> Configure of(long id, Setting<T> setting, T value) {
            return new Configure(id, setting.name(), setting.textOf(value));
        }
    }

    /**
     * Like {@link Configure}, for settings that were worked out from others. It takes effect only while those are as
     * they were read. The answer is the current version, and whether this id has taken effect. Since V0_4.
     *
     * @param read all the settings whose names start with the prefix
     */
    record Revise(long id, String prefix, Map<String, String> read, Map<String, String> changes) implements Order {}

    /** From the directory's own leader. It is ignored unless it was made from the current version. */
    record Amend(Change change) implements DirectoryCommand {}

    /** Drains or removes a node, or takes that back. The answer is a text: why it can't be done, or empty. */
    record SetState(long id, String node, Member.State state, Map<String, String> settings) implements Order {}

    /** What an operator may ask for. */
    sealed interface Order extends DirectoryCommand {
        long id();
    }

    /**
     * An order that is turned down if another on one of its subjects was taken after the version that its caller had seen. The
     * answer is true and the current version if so, and otherwise false and the order's own. Since V0_6.
     */
    record Fenced(long seenVersion, List<String> subjects, Order order) implements DirectoryCommand {}

    /** Writes what comes before an order's own answer. */
    default Encoder beginAnswer(Encoder out) {
        return this instanceof Fenced ? out.flag(false) : out;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Replace(Placement next) -> next.write(out.number(0));
            case Configure(long id, String name, String value) ->
                out.number(1).number(id).text(name).text(value);
            case Amend(Change change) -> change.write(out.number(2));
            case SetState(long id, String node, Member.State state, Map<String, String> settings) -> {
                out.number(settings.isEmpty() ? 3 : 5).number(id).text(node).choice(state);
                if (!settings.isEmpty()) {
                    write(settings, out);
                }
            }
            case Revise(long id, String prefix, Map<String, String> read, Map<String, String> changes) -> {
                write(read, out.number(4).number(id).text(prefix));
                write(changes, out);
            }
            case Fenced(long seenVersion, List<String> subjects, Order order) ->
                order.write(out.number(6).number(seenVersion).list(subjects, (subject, to) -> to.text(subject)));
        }
    }

    private static void write(Map<String, String> settings, Encoder out) {
        out.list(
                new TreeMap<>(settings).entrySet(),
                (each, to) -> to.text(each.getKey()).text(each.getValue()));
    }

    private static Map<String, String> readSettings(Decoder in) {
        Map<String, String> settings = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            settings.put(in.text(), in.text());
        }
        return settings;
    }

    static DirectoryCommand read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Replace(Placement.read(in));
            case 1 -> new Configure(in.number(), in.text(), in.text());
            case 2 -> new Amend(Change.read(in));
            case 6 -> new Fenced(in.number(), in.list(Decoder::text), readOrder(in.count(), in));
            default -> readOrder(tag, in);
        };
    }

    private static Order readOrder(int tag, Decoder in) {
        return switch (tag) {
            case 3, 5 ->
                new SetState(
                        in.number(), in.text(), in.choice(Member.State.ALL), tag == 3 ? Map.of() : readSettings(in));
            case 4 -> new Revise(in.number(), in.text(), readSettings(in), readSettings(in));
            default -> throw MalformedException.unknown("directory command", tag);
        };
    }
}
