package pay.tessaly.money.part;

import java.util.List;
import java.util.function.BiConsumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;

/**
 * The form of an image, and of what a parent hands to its child: a section for each part. A section is the part's tag, its
 * length in four bytes, and its content. Below {@link #TAGGED_SINCE} only the contents follow each other, in the parts' order.
 */
public final class Sections {
    public static final FeatureLevel TAGGED_SINCE = FeatureLevel.V0_5;

    private Sections() {}

    public static void write(List<Part> parts, FeatureLevel level, Encoder out, BiConsumer<Part, Encoder> content) {
        for (Part part : existingAt(level, parts)) {
            if (level.atLeast(TAGGED_SINCE)) {
                out.number(part.tag().number()).nested32(to -> content.accept(part, to));
            } else {
                content.accept(part, out);
            }
        }
    }

    /** A part that has no section isn't called. */
    public static void read(List<Part> parts, FeatureLevel level, Decoder in, BiConsumer<Part, Decoder> content) {
        if (!level.atLeast(TAGGED_SINCE)) {
            existingAt(level, parts).forEach(part -> content.accept(part, in));
            return;
        }
        while (in.remaining() > 0) {
            PartTag tag = PartTag.of(in.number());
            Decoder section = in.take(in.fixed32());
            content.accept(
                    parts.stream()
                            .filter(part -> part.tag() == tag)
                            .findFirst()
                            .orElseThrow(() -> MalformedException.unknown("part of this shard", tag.number())),
                    section);
            if (section.remaining() > 0) {
                throw new MalformedException(tag + " left " + section.remaining() + " bytes of its section unread");
            }
        }
    }

    /** Moves to the content of the first section, for a reader that needs no other. */
    public static Decoder first(FeatureLevel level, Decoder in) {
        if (level.atLeast(TAGGED_SINCE)) {
            in.number();
            return in.take(in.fixed32());
        }
        return in;
    }

    private static List<Part> existingAt(FeatureLevel level, List<Part> parts) {
        return parts.stream().filter(part -> level.atLeast(part.tag().since())).toList();
    }
}
