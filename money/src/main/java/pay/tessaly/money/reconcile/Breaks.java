package pay.tessaly.money.reconcile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.HashSlice;
import pay.tessaly.base.ShardHistory;
import pay.tessaly.money.checkout.Clawbacks;
import pay.tessaly.money.checkout.Correction;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Effects;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationName;
import pay.tessaly.money.saga.Reply;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.Verdict;

/** One shard's breaks, and their entries. A restore can bring millions, so they live in the history, with a bit each here. */
public final class Breaks implements Encodable, Clawbacks.Suspense {

    private final int shard;
    private final ShardHistory history;
    private final Books books;
    private final BreakIndex index;
    private final BitSet open = new BitSet();
    private int count;
    private int withdrawals;

    /** Of the breaks that are opened from now on. */
    private int series;

    Breaks(int shard, ShardHistory history, Books books) {
        this.shard = shard;
        this.history = history;
        this.books = books;
        index = new BreakIndex(history, books, this::findOwn);
    }

    public BreakIndex index() {
        return index;
    }

    /**
     * Books a difference, so that the clearing account follows the gateway's record. If it is the side that an earlier
     * break lacked, the two become one, and whatever was booked for the earlier is taken back.
     *
     * @param cleared gets what the entries add to the clearing account
     */
    void raise(Difference found, Sums cleared, long nowMs) {
        Break earlier = index.firstOf(found.either(), found.owner(), found.gateway());
        Difference whole = earlier == null ? null : named(earlier.difference().completedBy(found));
        Difference single = requireNonNull(named(found));
        if (earlier != null && whole != null) {
            moveFromSuspense(earlier, -1, nowMs);
            moveToSuspense(earlier, -1, cleared, nowMs);
            boolean agrees = isNothing(whole);
            Break merged = earlier.changed(whole, agrees ? Break.Resolution.MATCHED : Break.Resolution.OPEN, nowMs);
            moveToSuspense(save(merged), 1, cleared, nowMs);
        } else if (!isNothing(single)) {
            boolean repeated = earlier != null && found.inLedger() == null;
            add(repeated ? found.because(Difference.Cause.DUPLICATE) : single, cleared, nowMs);
            if (earlier == null) {
                index.add(found, count);
            }
        }
    }

    @Override
    public boolean cameInOrder(String checkout, String first, String second) {
        Break earlier = index.firstOf(OperationName.ofCheckout(checkout, first), false);
        Break later = index.firstOf(OperationName.ofCheckout(checkout, second), false);
        return earlier != null && later != null && earlier.number() < later.number();
    }

    /** The difference of an operation whose row is a break, resolved or not, because the shard has no record of it. */
    @Nullable
    Difference lackingRecord(Movement operation, OperationName name, GatewayNumber gateway) {
        Break found = index.firstOf(operation, name.owner(), gateway);
        if (index.tellsGatewaysApart() && !name.owner().isEmpty()) {
            Break own = index.firstOf(name, operation.type().isFailure());
            found = own == null && found != null && found.difference().owner().isEmpty() ? found : own;
        }
        return found == null || found.difference().inLedger() != null ? null : found.difference();
    }

    /** Whether the row of this operation, which names no owner, is a break for want of a record. */
    public boolean hasOutsideRow(Movement operation, GatewayNumber gateway) {
        return lackingRecord(operation, new OperationName("", "", operation.id()), gateway) != null;
    }

    /** The number of the break that the failure's row opened, and that its booking has then completed, or 0. */
    public int openedAheadOf(Movement failure, String owner, GatewayNumber gateway) {
        Break found = find(index.numberOf(failure, owner, gateway));
        return found == null || found.difference().inLedger() == null ? 0 : found.number();
    }

    private @Nullable Difference named(@Nullable Difference found) {
        return found != null && found.isRetyped() && books.level().atLeast(FeatureLevel.V0_3)
                ? found.because(Difference.Cause.WRONG_TYPE)
                : found;
    }

    private static boolean isNothing(Difference found) {
        return found.amounts().isEmpty() && found.cause() != Difference.Cause.WRONG_TYPE;
    }

    /**
     * Keeps a leg's excess in one break. What was booked for its earlier amount is taken back, under the id of the
     * operation that changed it, so that each operation's entries still add up to its row. The totals get each fact whole
     * elsewhere, so the excess isn't counted apart.
     */
    @Override
    public int restate(int number, Clawbacks.Excess excess, long nowMs) {
        Difference now = differenceOf(excess);
        Break earlier = number == 0 ? null : find(number);
        if (earlier == null) {
            add(now, new Sums(), nowMs);
            return count;
        }
        moveFromSuspense(earlier, -1, nowMs);
        post(earlier, excess.cause().operation(), -1, EntryKind.BREAK_SURPLUS, EntryKind.BREAK_SHORTFALL, nowMs);
        if (excess.amount() == 0) {
            save(earlier.changed(earlier.difference(), Break.Resolution.MATCHED, nowMs));
        } else {
            moveToSuspense(save(earlier.changed(now, Break.Resolution.OPEN, nowMs)), 1, new Sums(), nowMs);
        }
        return number;
    }

    /** Only a resolution is taken back. What is in suspense stays there, under another break. */
    @Override
    public List<Integer> reclaim(
            List<Integer> numbers, Clawbacks.Excess excess, Clawbacks.Renewed renewed, long nowMs) {
        List<Break> own = numbers.stream()
                .map(number -> requireNonNull(find(number)))
                .filter(each -> each.resolution() != Break.Resolution.MATCHED
                        && each.difference().checkout().equals(excess.cause().checkout())
                        && each.difference().seller().equals(excess.cause().seller()))
                .toList();
        long[] amounts = own.stream()
                .mapToLong(each -> -each.difference().either().net())
                .toArray();
        boolean mayBeHidden = own.stream()
                .anyMatch(each -> each.shard() != shard
                        && (renewed == Clawbacks.Renewed.ALL || (renewed == Clawbacks.Renewed.OPEN && each.isOpen())));
        if (!mayBeHidden
                && LongStream.of(amounts).sum() == excess.amount()
                && LongStream.of(amounts).allMatch(amount -> Long.signum(amount) == Long.signum(excess.amount()))) {
            return own.stream().map(Break::number).toList();
        }
        for (Break each : own) {
            moveFromSuspense(each, -1, nowMs);
            save(each.changed(each.difference(), Break.Resolution.MATCHED, nowMs));
        }
        return excess.amount() == 0
                ? List.of()
                : List.of(open(differenceOf(excess), nowMs).number());
    }

    @Override
    public void makeGood(Correction.Slip slip, String checkout, String seller, long nowMs) {
        Break about = requireNonNull(find(slip.breakNumber()));
        books.post(
                new Entry(
                                slip.lacking() > 0 ? EntryKind.BREAK_SURPLUS : EntryKind.BREAK_SHORTFALL,
                                seller,
                                slip.currency(),
                                Split.whole(Math.abs(slip.lacking())),
                                checkout,
                                about.label(),
                                slip.operation())
                        .at(about.difference().gateway()),
                nowMs);
    }

    /** Posts this version's resolution once more, however often it is asked to. */
    void postAgain(Break resolved, long nowMs) {
        String done = "!posted-again:" + resolved.number() + ':' + resolved.version();
        if (history.find(done) == null) {
            history.append(Stored.BREAK_INDEX, done, out -> out.number(resolved.number()));
            moveFromSuspense(resolved, 1, nowMs);
        }
    }

    private static Difference differenceOf(Clawbacks.Excess excess) {
        Clawbacks.Fact cause = excess.cause();
        return new Difference(
                excess.amount() > 0 ? Difference.Cause.OVER_REFUNDED : Difference.Cause.UNDER_REFUNDED,
                new Movement(
                        cause.operation(),
                        Movement.Type.valueOf(cause.kind().name()),
                        excess.currency(),
                        cause.amount(),
                        cause.capture()),
                null,
                "",
                cause.checkout(),
                cause.seller(),
                excess.gateway());
    }

    /** An unknown row as an operator understands it, or null if its break can't be resolved so. */
    static @Nullable Difference asTold(Break found, ReconcileCommand.ResolveUnknown asked) {
        Difference row = found.difference();
        if (row.cause() != Difference.Cause.UNKNOWN_ROW || !canResolve(found, asked.how())) {
            return null;
        }
        Movement read = row.either();
        return row.withRow(
                asked.currency().isEmpty()
                        ? read.as(asked.type())
                        : new Movement(
                                read.id(),
                                asked.type(),
                                asked.currency(),
                                asked.amount(),
                                read.parent(),
                                read.detail()));
    }

    /**
     * Resolves the break of a row that wasn't understood, now that an operator has said which way its money went.
     *
     * @param cleared gets what the entries add to the clearing account
     */
    void resolveUnknown(
            Break found, Difference known, ReconcileCommand.ResolveUnknown asked, Sums cleared, long nowMs) {
        Break resolved = save(found.resolved(known, asked.how(), asked.note(), asked.keyName(), nowMs));
        moveToSuspense(resolved, 1, cleared, nowMs);
        moveFromSuspense(resolved, 1, nowMs);
    }

    /** Closes the break of a row whose money is booked otherwise, and takes back what it has posted. */
    void withdraw(int number, Sums cleared, long nowMs) {
        Break found = requireNonNull(find(number));
        Difference row = found.difference();
        if (found.isOpen() || !row.amounts().isEmpty()) {
            moveFromSuspense(found, -1, nowMs);
            moveToSuspense(found, -1, cleared, nowMs);
            save(found.changed(row.withRow(Failures.asUnknown(row.either())), Break.Resolution.MATCHED, nowMs));
            withdrawals++;
        }
    }

    /** It rises whenever a break has been withdrawn. It isn't saved. */
    public int withdrawals() {
        return withdrawals;
    }

    private static boolean canResolve(Break found, Break.Resolution how) {
        return found.isOpen()
                && !(how == Break.Resolution.SELLER
                        && found.difference().seller().isEmpty());
    }

    /** Books a break that no later record can complete. */
    void add(Difference found, Sums cleared, long nowMs) {
        moveToSuspense(open(found, nowMs), 1, cleared, nowMs);
    }

    private Break open(Difference found, long nowMs) {
        count++;
        return save(new Break(shard, series, count, 1, found, nowMs, Break.Resolution.OPEN, "", "", nowMs));
    }

    /** Answers with the break as it now is, which shows the caller whether its own resolution took effect. */
    Reply resolve(ReconcileCommand.Resolve asked, long nowMs) {
        Break found = find(asked.number());
        if (found == null) {
            return Verdict.NOT_FOUND;
        }
        boolean isAsSeen = asked.version() == 0 || asked.version() == found.version();
        if (isAsSeen && canResolve(found, asked.how()) && found.difference().cause() != Difference.Cause.UNKNOWN_ROW) {
            found = save(found.resolved(found.difference(), asked.how(), asked.note(), asked.keyName(), nowMs));
            moveFromSuspense(found, 1, nowMs);
        }
        return Reply.of(found);
    }

    /** Runs an operator's command, and tells of it if it has closed the break. */
    Reply audited(int number, Effects effects, Supplier<Reply> command) {
        Break before = find(number);
        Reply reply = command.get();
        Break after = find(number);
        if (before != null && before.isOpen() && after != null && !after.isOpen()) {
            Difference settled = after.difference();
            String currency = settled.either().currency();
            effects.accepted(Act.of("break.resolved", after.id())
                    .about(settled.checkout(), settled.seller())
                    .worth(currency, Math.abs(settled.amounts().getOrDefault(currency, 0L))));
        }
        return reply;
    }

    private void moveToSuspense(Break booked, int sign, Sums cleared, long nowMs) {
        post(booked, sign, EntryKind.BREAK_SURPLUS, EntryKind.BREAK_SHORTFALL, nowMs);
        booked.difference().amounts().forEach((currency, amount) -> cleared.add(currency, sign * amount));
    }

    private void moveFromSuspense(Break resolved, int sign, long nowMs) {
        switch (resolved.resolution()) {
            case OPEN, MATCHED -> {}
            case WRITE_OFF -> post(resolved, sign, EntryKind.BREAK_GAIN, EntryKind.BREAK_LOSS, nowMs);
            case SELLER -> post(resolved, sign, EntryKind.BREAK_CREDITED, EntryKind.BREAK_CHARGED, nowMs);
        }
    }

    private void post(Break about, int sign, EntryKind ifMore, EntryKind ifLess, long nowMs) {
        post(about, about.difference().either().id(), sign, ifMore, ifLess, nowMs);
    }

    private void post(Break about, String operation, int sign, EntryKind ifMore, EntryKind ifLess, long nowMs) {
        Difference difference = about.difference();
        difference
                .amounts()
                .forEach((currency, amount) -> books.post(
                        new Entry(
                                        sign * amount > 0 ? ifMore : ifLess,
                                        difference.seller(),
                                        currency,
                                        Split.whole(Math.abs(amount)),
                                        difference.checkout(),
                                        about.label(),
                                        operation)
                                .at(difference.gateway()),
                        nowMs));
    }

    private Break save(Break changed) {
        open.set(changed.number(), changed.isOpen());
        history.append(Stored.BREAK, key(changed.number()), changed);
        return changed;
    }

    public @Nullable Break find(int number) {
        ShardHistory.Item item = history.find(key(number));
        return item == null ? null : Break.read(item.value());
    }

    /** Whichever shard has its checkout by now. */
    public boolean isOpenedHere(Break found) {
        return found.shard() == shard;
    }

    public int series() {
        return series;
    }

    void startSeries(int next) {
        series = next;
    }

    /** The highest number. */
    public int count() {
        return count;
    }

    private @Nullable Break findOwn(int number) {
        Break found = find(number);
        return found != null && books.ownership().owns(found.subject()) ? found : null;
    }

    /** A break goes with its checkout, under its old id. The child numbers its own from where the parent had got to. */
    public void handOver(HashSlice given, Encoder out) {
        BitSet moved = new BitSet();
        open.stream()
                .filter(number -> given.contains(requireNonNull(find(number)).subject()))
                .forEach(moved::set);
        open.andNot(moved);
        Break.writeSeries(series, out).number(count).bytes(moved.toByteArray());
    }

    public void takeOver(Decoder in) {
        load(in);
    }

    /** Oldest first. */
    public List<Break> list(int afterNumber, boolean onlyOpen, int limit) {
        List<Break> found = new ArrayList<>();
        for (int number = afterNumber; number < count && found.size() < limit; ) {
            number = onlyOpen ? open.nextSetBit(number + 1) : number + 1;
            if (number < 0) {
                break;
            }
            Optional.ofNullable(findOwn(number)).ifPresent(found::add);
        }
        return found;
    }

    /** Newest first, from the one before this number. */
    public List<Break> listBefore(int beforeNumber, boolean onlyOpen, int limit) {
        List<Break> found = new ArrayList<>();
        for (int number = Math.min(beforeNumber, count + 1); number > 1 && found.size() < limit; ) {
            number = onlyOpen ? open.previousSetBit(number - 1) : number - 1;
            if (number > 0) {
                Optional.ofNullable(findOwn(number)).ifPresent(found::add);
            }
        }
        return found;
    }

    /** Takes those that are open here out of a set of numbers. */
    public void removeOpenFrom(BitSet numbers) {
        numbers.andNot(open);
    }

    public int openCount() {
        return open.cardinality();
    }

    /** Whether entries of this break are still on their way to the ledger. */
    public boolean isPosting(Break about) {
        return books.owes(entry -> entry.transfer().startsWith(about.id() + ':'));
    }

    private static String key(int number) {
        return "!break:" + number;
    }

    @Override
    public void write(Encoder out) {
        Break.writeSeries(series, out).number(count).bytes(open.toByteArray());
    }

    void load(Decoder in) {
        series = Break.readSeries(in);
        count = in.count();
        open.or(BitSet.valueOf(in.bytes()));
    }
}
