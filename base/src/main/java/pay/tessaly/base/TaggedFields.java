package pay.tessaly.base;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of a binary form, each under a tag from 1 to 63 that is never used for anything else. A field that is
 * 0, false, empty or null isn't written, and one that isn't there reads so. A form therefore grows by a tag, and what doesn't
 * use the new field keeps its bytes.
 *
 * <pre>
 * TaggedFields.write(out).number(GATEWAY, gateway).text(KEY, key).end();
 *
 * TaggedFields fields = TaggedFields.read(in, KEY);
 * return new Thing(fields.count(GATEWAY), fields.text(KEY));
 * </pre>
 *
 * <p>The block is its length, and then its fields by rising tag. A field is twice its tag and a number, or one more than that
 * and bytes with their length. So a reader can pass over the block or any field, and decodes only what it asks for.
 *
 * <p>An unknown tag is an error, since replicas must not differ by what they ignore. A new field waits for its {@link FeatureLevel}.
 */
public final class TaggedFields {
    private static final int MAX_TAG = 63;
    private static final int MARK = 127;

    public static final TaggedFields NONE = new TaggedFields(new Decoder(new byte[0]), 0);

    private final Decoder block;

    /** A bit for each tag that it has. */
    private final long tags;

    private TaggedFields(Decoder block, long tags) {
        this.block = block;
        this.tags = tags;
    }

    /** For a new form. An empty block takes one byte. */
    public static Writer write(Encoder out) {
        return new Writer(out, out.size());
    }

    /**
     * For a released form, which has no place for a block. An empty one takes no bytes, and any other follows the number 127.
     * Put it where no released record has that number: before an enum's constant, or at the very end of a command.
     */
    public static Writer writeIfAny(Encoder out) {
        return new Writer(out.number(MARK), out.size() - 1);
    }

    /** @param lastTag the highest that the form has */
    public static TaggedFields read(Decoder in, int lastTag) {
        if (in.skipIf(0)) {
            return NONE;
        }
        Decoder block = in.nested();
        Decoder each = block.fork();
        long tags = 0;
        for (int previous = 0; each.remaining() > 0; ) {
            int header = each.count();
            if (header / 2 <= previous || header / 2 > lastTag) {
                throw MalformedException.unknown("field", header / 2);
            }
            skipValue(header, each);
            previous = header / 2;
            tags |= 1L << previous;
        }
        return new TaggedFields(block, tags);
    }

    /** Reads what {@link #writeIfAny} wrote. */
    public static TaggedFields readIfAny(Decoder in, int lastTag) {
        return in.skipIf(MARK) ? read(in, lastTag) : NONE;
    }

    public static Decoder skipIfAny(Decoder in) {
        return in.skipIf(MARK) ? in.skipText() : in;
    }

    public boolean isEmpty() {
        return tags == 0;
    }

    public long number(int tag) {
        Decoder value = find(2 * tag);
        return value == null ? 0 : value.number();
    }

    public int count(int tag) {
        Decoder value = find(2 * tag);
        return value == null ? 0 : value.count();
    }

    public boolean flag(int tag) {
        return number(tag) != 0;
    }

    public String text(int tag) {
        Decoder value = find(2 * tag + 1);
        return value == null ? "" : value.text();
    }

    public <T> @Nullable T nested(int tag, Function<Decoder, T> reader) {
        Decoder value = find(2 * tag + 1);
        return value == null ? null : reader.apply(value.nested());
    }

    private @Nullable Decoder find(int wanted) {
        return ((tags >>> (wanted / 2)) & 1) == 0 ? null : seek(wanted);
    }

    /** Apart, so that asking for a field that isn't there is small enough to be inlined. */
    private Decoder seek(int wanted) {
        Decoder each = block.fork();
        int header = each.count();
        for (; header / 2 != wanted / 2; header = each.count()) {
            skipValue(header, each);
        }
        if (header != wanted) {
            throw new MalformedException("field " + wanted / 2 + " is of another type");
        }
        return each;
    }

    private static void skipValue(int header, Decoder in) {
        if (header % 2 == 0) {
            in.number();
        } else {
            in.skipText();
        }
    }

    /** Takes the fields by rising tag, and writes them straight into the encoder. */
    public static final class Writer {
        private final Encoder out;
        private final int markAt;
        private final int start;
        private int lastTag;

        private Writer(Encoder out, int markAt) {
            this.out = out;
            this.markAt = markAt;
            start = out.size();
        }

        public Writer number(int tag, long value) {
            if (take(tag, value != 0)) {
                out.number(2L * tag).number(value);
            }
            return this;
        }

        public Writer flag(int tag, boolean value) {
            return number(tag, value ? 1 : 0);
        }

        public Writer text(int tag, String value) {
            if (take(tag, !value.isEmpty())) {
                out.number(2L * tag + 1).text(value);
            }
            return this;
        }

        public Writer nested(int tag, @Nullable Encodable value) {
            if (take(tag, true) && value != null) {
                out.number(2L * tag + 1).nested(value);
            }
            return this;
        }

        private boolean take(int tag, boolean isSet) {
            Invariant.check(tag > lastTag && tag <= MAX_TAG, "fields are written by rising tag");
            lastTag = tag;
            return isSet;
        }

        public Encoder end() {
            return markAt < start && out.size() == start ? out.cutTo(markAt) : out.insertLength(start);
        }
    }
}
