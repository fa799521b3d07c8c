package pay.tessaly.http;

import org.jspecify.annotations.Nullable;

/**
 * A link in the chain of objects that an answer will be passed along. They have left the CPU's caches by then. Fetching
 * many chains side by side takes little longer than fetching one, so a client does that for all the answers of one read.
 */
public interface Prefetchable {
    /** The next object in the chain. It must change nothing. */
    @Nullable
    Object nextToFetch();

    /** Reads the start of every object in these chains, and leaves the array empty. */
    static void fetchAll(@Nullable Object[] chains) {
        boolean goesOn = true;
        while (goesOn) {
            goesOn = false;
            for (int i = 0; i < chains.length; i++) {
                Object next = chains[i] instanceof Prefetchable link ? link.nextToFetch() : null;
                chains[i] = next;
                goesOn |= next != null;
            }
        }
    }
}
