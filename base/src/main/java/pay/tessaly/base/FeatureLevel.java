package pay.tessaly.base;

import java.util.List;

/**
 * The formats and rules that came with a release. A build can work at every level up to its own, and a cluster's level
 * rises only once all its nodes can follow.
 */
public enum FeatureLevel {
    V0_2,
    V0_3,
    V0_4,
    V0_5,
    V0_6,
    V0_7,
    V0_8;

    private static final List<FeatureLevel> ALL = List.of(values());
    public static final FeatureLevel LATEST = ALL.getLast();

    /** The oldest level that this build serves at, or shares a cluster with. It only replays the logs of earlier ones. */
    public static final FeatureLevel FLOOR = V0_6;

    public boolean atLeast(FeatureLevel other) {
        return compareTo(other) >= 0;
    }

    /** The oldest level that a build of this level serves at. Only a simulated node plays a build below {@link #FLOOR}. */
    public FeatureLevel floor() {
        return atLeast(FLOOR) ? FLOOR : this;
    }

    public FeatureLevel orLater(FeatureLevel other) {
        return atLeast(other) ? this : other;
    }

    /** How it is stored. It is also the version of the files and of the protocol between nodes at this level. */
    public int number() {
        return ordinal() + 1;
    }

    /** The first release that has it, as in {@code 0.3}. */
    public String release() {
        return name().substring(1).replace('_', '.');
    }

    public static FeatureLevel of(long number) {
        if (number < 1 || number > ALL.size()) {
            throw MalformedException.unknown("feature level", number);
        }
        return ALL.get((int) number - 1);
    }

    /** The newest level that this build shares with one that can work up to this number. */
    public static FeatureLevel sharedWith(long number) {
        return of(Math.min(number, LATEST.number()));
    }

    /** Starts an image or a command with this level. Nothing of the first level starts with a negative number. */
    public Encoder writeMark(Encoder out) {
        return this == V0_2 ? out : out.number(-number());
    }

    /** It takes nothing. */
    public static boolean isMarkNext(Decoder in) {
        return !in.startsBelow(Byte.MAX_VALUE + 1)
                && in.remaining() > 0
                && in.fork().number() < 0;
    }

    /** Takes the mark, if there is one. */
    public static FeatureLevel readMark(Decoder in) {
        return isMarkNext(in) ? of(-in.number()) : V0_2;
    }
}
