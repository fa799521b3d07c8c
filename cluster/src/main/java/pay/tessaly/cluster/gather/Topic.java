package pay.tessaly.cluster.gather;

import java.util.List;
import java.util.function.Consumer;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;

/** A kind of question whose answers can be merged. All of it runs on the first reactor. */
public interface Topic<T extends Encodable> {
    /** One piece of a node's own answer. It calls back once, or never. */
    @FunctionalInterface
    interface Part<T> {
        void fetch(Consumer<T> then);
    }

    /** The same on every node. */
    String name();

    List<Part<T>> parts(Decoder question);

    /** How much longer than usual a part may take. Only nodes that are in touch are waited for so long. */
    default long slowPartMs() {
        return 0;
    }

    /** The answer of nobody. */
    T nothing();

    /** It may change and return {@code sum}. */
    T merge(T sum, T other, Decoder question);

    T read(Decoder answer);
}
