package pay.tessaly.cluster.directory;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Change;
import pay.tessaly.cluster.placement.Member;
import pay.tessaly.cluster.placement.Placement;

/** Everything that can change the directory. */
public sealed interface DirectoryCommand extends Encodable {
    /** From the directory's own leader, until the cluster is founded. It is ignored unless it is the very next version. */
    record Replace(Placement next) implements DirectoryCommand {}

    /**
     * Sets one of the cluster's settings, or with an empty value removes it. The answer is a version that has it.
     *
     * @param id random, so that a copy that arrives late can't undo a later change
     */
    record Configure(long id, String name, String value) implements DirectoryCommand {}

    /** From the directory's own leader. It is ignored unless it was made from the current version. */
    record Amend(Change change) implements DirectoryCommand {}

    /** Drains or removes a node, or takes that back. The answer is a text: why it can't be done, or empty. */
    record SetState(long id, String node, Member.State state) implements DirectoryCommand {}

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Replace(Placement next) -> next.write(out.number(0));
            case Configure(long id, String name, String value) ->
                out.number(1).number(id).text(name).text(value);
            case Amend(Change change) -> change.write(out.number(2));
            case SetState(long id, String node, Member.State state) ->
                out.number(3).number(id).text(node).choice(state);
        }
    }

    static DirectoryCommand read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Replace(Placement.read(in));
            case 1 -> new Configure(in.number(), in.text(), in.text());
            case 2 -> new Amend(Change.read(in));
            case 3 -> new SetState(in.number(), in.text(), in.choice(Member.State.ALL));
            default -> throw MalformedException.unknown("directory command", tag);
        };
    }
}
