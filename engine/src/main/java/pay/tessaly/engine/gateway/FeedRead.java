package pay.tessaly.engine.gateway;

import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.SortedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.MalformedException;

/**
 * One read of the feed, which may take several requests. It never guesses where a row ends, or where the feed does.
 *
 * <ul>
 *   <li>A text that isn't quoted can look like a row, a stray quote can swallow one, and an answer can break off. Any of these
 *       puts the next seq out of order, unless it happens in a page's last record. So that record is asked for alone, and if
 *       the gateway gives the same, it vouches for the whole page.
 *   <li>Two texts together can hide a row and imitate it. Two lines then start with its seq, so it and the row before it are asked for alone.
 *   <li>A row that spoils its page is read alone too, so that HTTP says where it ends.
 *   <li>A short page may be the gateway's cap. It ends the feed only if it is empty, or the gateway has served a longer one.
 * </ul>
 */
final class FeedRead<T> {
    /** A read that has needed so many requests hands over what it has, unless it is a short one. */
    private static final int MANY_REQUESTS = 32;

    private static final int SHORT_READ_ROWS = 100;

    /** Where pages come from. Each call answers once, on the reactor. */
    interface Source {
        /** @param isFurther whether the read has had an answer already, which is lost if this one fails */
        void fetch(long afterSeq, int limit, boolean isFurther, Consumer<Answer> then, Consumer<String> failed);

        void noteServed(int rows);

        /** Whether a page has had more rows. */
        boolean hasServedMoreThan(int rows);
    }

    interface RowMaker<T> {
        /** @param columns how many cells the header has */
        T make(long seq, Cells cells, int columns);
    }

    /** @param csv kept only if one row was asked for */
    record Answer(byte[] csv, FeedPage page, SortedSet<Long> contestedSeqs) {
        static Answer parse(byte[] csv, long afterSeq, int limit) {
            FeedPage page = FeedPage.parse(csv, afterSeq);
            return new Answer(limit == 1 ? csv : new byte[0], page, page.contestedSeqs(csv, afterSeq));
        }

        /** An answer without one may have broken off in its last cell. */
        boolean endsWithLineBreak() {
            return FeedPage.isLineBreak(csv[csv.length - 1]);
        }
    }

    private final Source source;
    private final RowMaker<T> maker;
    private final long afterSeq;
    private final int limit;
    private final Consumer<Iterator<T>> then;
    private final Consumer<String> failed;

    /** Stretches of pages, none empty. They may wait long for their reader, so no record is an object until then. */
    private final ArrayDeque<Iterator<Cells>> sure = new ArrayDeque<>();

    private int sureCount;
    private int columns;
    private int requests;

    /** It starts again at 1 after a spoiled page, and doubles, so that many bad rows don't each cost a full page. */
    private long pageRows;

    FeedRead(
            Source source,
            RowMaker<T> maker,
            long afterSeq,
            int limit,
            Consumer<Iterator<T>> then,
            Consumer<String> failed) {
        this.source = source;
        this.maker = maker;
        this.afterSeq = afterSeq;
        this.limit = limit;
        this.then = then;
        this.failed = failed;
        pageRows = limit;
    }

    void readOn() {
        int wanted = (int) Math.min(pageRows, limit - sureCount);
        if (wanted == 0) {
            handOver(null);
        } else if (hasAskedEnough() && sureCount > 0) {
            interrupt("its pages are short, or not valid CSV");
        } else if (wanted == 1) {
            readAlone(nextSeq(), this::takeAlone);
        } else {
            fetch(nextSeq(), wanted, answer -> takePage(answer, wanted));
        }
    }

    private boolean hasAskedEnough() {
        return requests >= MANY_REQUESTS && limit > SHORT_READ_ROWS;
    }

    private long nextSeq() {
        return afterSeq + sureCount + 1;
    }

    private void takePage(Answer answer, int wanted) {
        FeedPage page = answer.page;
        int count = Math.min(page.records().size(), wanted);
        if (page.isWhole()) {
            source.noteServed(count);
        }
        // This is asked only once the page is vouched for, since a longer one that is read beside it may have come by
        // then.
        BooleanSupplier isEnd =
                () -> page.isWhole() && (source.hasServedMoreThan(count) || count == 0) && count < wanted;
        pageRows = page.isWhole() ? 2L * wanted : 1;
        long firstSeq = nextSeq();
        Iterator<Integer> doubted = answer.contestedSeqs.headSet(firstSeq + count).stream()
                .flatMap(seq -> Stream.of(seq - 1, seq))
                .distinct()
                .map(seq -> (int) (seq - firstSeq))
                .iterator();
        settleDoubts(page.records().subList(0, count), doubted, isEnd);
    }

    /** The page ends before the first doubted record that the gateway doesn't give alone too. */
    private void settleDoubts(List<Cells> records, Iterator<Integer> doubted, BooleanSupplier isEnd) {
        if (!doubted.hasNext()) {
            takeVouched(records, 1, isEnd);
            return;
        }
        int index = doubted.next();
        if (hasAskedEnough()) {
            takeVouched(records.subList(0, index + 1), 1, () -> false);
            return;
        }
        readAlone(nextSeq() + index, row -> {
            if (records.get(index).isSameAs(row.cells)) {
                settleDoubts(records, doubted, isEnd);
            } else {
                pageRows = 1;
                takeVouched(records.subList(0, index), 1, () -> false);
            }
        });
    }

    /** Takes the records up to the last that the gateway gives alone too. After each that it doesn't, it steps back twice as far. */
    private void takeVouched(List<Cells> records, int step, BooleanSupplier isEnd) {
        if (records.isEmpty()) {
            goOn(isEnd);
            return;
        }
        readAlone(nextSeq() + records.size() - 1, row -> {
            if (records.getLast().isSameAs(row.cells)) {
                keep(records);
                goOn(isEnd);
            } else {
                pageRows = 1;
                takeVouched(records.subList(0, Math.max(0, records.size() - step)), 2 * step, () -> false);
            }
        });
    }

    private void keep(List<Cells> records) {
        sure.add(records.iterator());
        sureCount += records.size();
    }

    private void goOn(BooleanSupplier isEnd) {
        if (isEnd.getAsBoolean()) {
            handOver(null);
        } else {
            readOn();
        }
    }

    /** @param cells null if the feed has no such row */
    private record Alone(@Nullable Cells cells, boolean isValid, boolean mayBeCut) {}

    private void takeAlone(Alone row) {
        Cells cells = row.cells;
        if (cells == null) {
            handOver(null);
            return;
        }
        Runnable take = () -> {
            if (cells.hasSeq(nextSeq())) {
                keep(List.of(cells));
                pageRows = row.isValid ? 2 : 1;
                readOn();
            } else {
                refuse("row " + nextSeq() + ": its seq is out of order");
            }
        };
        if (!row.mayBeCut) {
            take.run();
            return;
        }
        readAlone(nextSeq(), again -> {
            if (cells.isSameAs(again.cells)) {
                take.run();
            } else {
                interrupt("row " + nextSeq() + " is cut short, or differs from one read to the next");
            }
        });
    }

    private void readAlone(long seq, Consumer<Alone> taker) {
        fetch(seq, 1, answer -> {
            List<Cells> records = answer.page.records();
            Supplier<Alone> asOneRow =
                    () -> new Alone(FeedPage.parseOneRow(answer.csv, seq), false, !answer.endsWithLineBreak());
            if (records.size() > 1) {
                // Either the row's text looks like a row, or the adapter heeds no limit and the next row is really
                // there.
                fetch(seq + 1, 1, next -> {
                    boolean isThere = !next.page.records().isEmpty()
                            && next.page.records().getFirst().isSameAs(records.get(1));
                    taker.accept(isThere ? new Alone(records.getFirst(), true, false) : asOneRow.get());
                });
            } else if (answer.page.isWhole()) {
                taker.accept(
                        new Alone(records.isEmpty() ? null : records.getFirst(), true, !answer.endsWithLineBreak()));
            } else {
                taker.accept(asOneRow.get());
            }
        });
    }

    private void fetch(long firstSeq, int rows, Consumer<Answer> taker) {
        source.fetch(
                firstSeq - 1,
                rows,
                requests++ > 0,
                answer -> {
                    if (answer.page.hasHeader()) {
                        // A header that nothing follows may have been cut.
                        if (!answer.page.isWhole() || !answer.page.records().isEmpty()) {
                            columns = answer.page.columns();
                        }
                        taker.accept(answer);
                    } else {
                        refuse("the header doesn't start with " + String.join(",", FeedPage.COLUMNS));
                    }
                },
                this::interrupt);
    }

    private void refuse(String why) {
        handOver(() -> new MalformedException(why));
    }

    private void interrupt(String why) {
        if (sureCount == 0) {
            failed.accept(why);
        } else {
            handOver(() -> new Settlements.Unfinished(why));
        }
    }

    /** @param afterRows what is thrown after the last row, unless the feed or the limit ends there */
    private void handOver(@Nullable Supplier<RuntimeException> afterRows) {
        then.accept(new Iterator<>() {
            private int taken;

            @Override
            public boolean hasNext() {
                if (taken == sureCount && afterRows != null) {
                    throw afterRows.get();
                }
                return taken < sureCount;
            }

            @Override
            public T next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                Cells cells = sure.element().next();
                if (!sure.element().hasNext()) {
                    sure.remove();
                }
                taken++;
                return maker.make(afterSeq + taken, cells, columns);
            }
        });
    }
}
