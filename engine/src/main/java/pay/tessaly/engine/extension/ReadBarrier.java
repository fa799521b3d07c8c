package pay.tessaly.engine.extension;

import java.util.function.Consumer;
import pay.tessaly.cluster.route.Answer;

/** Lets a read of committed state wait for the outcomes that clients may have been shown ahead of their commit. */
@FunctionalInterface
public interface ReadBarrier {
    /** For a shard that shows nothing early. */
    ReadBarrier NONE = (_, read) -> read.run(true);

    @FunctionalInterface
    interface Read {
        /** @param caughtUp false if the ledger is out of reach, so that the state may lack such an outcome */
        void run(boolean caughtUp);
    }

    /** @param reply is answered in place of the read if the term as leader ends first */
    void await(Consumer<Answer> reply, Read read);
}
