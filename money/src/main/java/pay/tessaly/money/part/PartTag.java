package pay.tessaly.money.part;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.money.saga.Signature;

/**
 * Names a {@link Part}. Its number starts the part's commands and queries, and its section of an image or a handover. The
 * numbers are stored, and so is the order of the constants, so a new one goes at the end with the next number.
 */
public enum PartTag {
    SPLITS(90, FeatureLevel.V0_3),

    /**
     * The checkouts with their outbox, or the ledger with its payouts. Nearly every message is theirs, so those go without
     * a tag, and start with a number of their own that is below all the tags.
     */
    SAGAS(0, FeatureLevel.V0_2),

    RECONCILIATION(100, FeatureLevel.V0_2),
    WEBHOOKS(101, FeatureLevel.V0_2),
    SEARCH(102, FeatureLevel.V0_3),
    LATER_SEARCHES(103, FeatureLevel.V0_5),
    /** On a ledger shard the releases that lack their events, and on a checkout shard those events. */
    RELEASES(104, FeatureLevel.V0_5),
    AUDIT(110, FeatureLevel.V0_5),
    /** The numbered log of a provider's transactions. */
    TRANSACTIONS(111, FeatureLevel.V0_7),
    APPROVALS(112, FeatureLevel.V0_7),
    PERMITS(113, FeatureLevel.V0_8);

    /** A tag takes one byte. */
    private static final @Nullable PartTag[] BY_NUMBER = new PartTag[Byte.MAX_VALUE + 1];

    static {
        for (PartTag tag : values()) {
            BY_NUMBER[tag.number] = tag;
        }
    }

    private final int number;
    private final FeatureLevel since;

    PartTag(int number, FeatureLevel since) {
        this.number = number;
        this.since = since;
    }

    public int number() {
        return number;
    }

    /** Below this level a shard has no section for the part, and refuses its commands and queries. */
    public FeatureLevel since() {
        return since;
    }

    /** A command or query for this part. */
    public Encodable address(Encodable message) {
        return this == SAGAS ? message : out -> message.write(out.number(number));
    }

    /** Says whose command or query this is, and leaves what that part reads. */
    public static PartTag take(Decoder message) {
        Permit.take(message);
        Signature.take(message);
        return message.startsBelow(SPLITS.number) ? SAGAS : of(message.number());
    }

    static PartTag of(long number) {
        PartTag tag = number >= 0 && number < BY_NUMBER.length ? BY_NUMBER[(int) number] : null;
        if (tag == null) {
            throw MalformedException.unknown("part", number);
        }
        return tag;
    }
}
