package pay.tessaly.server.shard;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.cluster.service.Leader;
import pay.tessaly.cluster.service.Service;
import pay.tessaly.cluster.service.Tenure;
import pay.tessaly.money.saga.Book;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.Reply;

/** A {@link Book} as a replicated service. Its effects go to the tenure, if this replica has one. */
final class BookService implements Service {
    private final Book book;
    private final Function<Leader, BookTenure> tenures;
    private @Nullable BookTenure tenure;

    BookService(Book book, Function<Leader, BookTenure> tenures) {
        this.book = book;
        this.tenures = tenures;
    }

    @Override
    public void apply(Decoder command, long timeMs, @Nullable Encoder result) {
        Reply reply = book.apply(command, timeMs, effects());
        if (result != null) {
            reply.writeReply(result);
        }
    }

    Effects effects() {
        return tenure == null || tenure.hasEnded() ? Effects.NONE : tenure;
    }

    @Override
    public void upgrade(FeatureLevel level) {
        book.upgrade(level);
    }

    @Override
    public void write(Encoder out) {
        book.write(out);
    }

    @Override
    public void load(Decoder image) {
        book.load(image);
    }

    @Override
    public Tenure lead(Leader leader) {
        tenure = tenures.apply(leader);
        return tenure;
    }
}
