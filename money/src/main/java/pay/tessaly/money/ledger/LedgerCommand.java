package pay.tessaly.money.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.finance.FinanceCommand;
import pay.tessaly.money.finance.LeaderTime;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.Holdings;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.SpoiledKeys;
import pay.tessaly.money.saga.Transfer;

/** Everything that can change a ledger shard. */
public sealed interface LedgerCommand extends Command {
    int POST = 1;
    int PAY_OUT = 2;
    int TRY_PAY_OUT = 3;
    int BOOK_PAY_OUT = 85;
    int WITH_BANK = 4;
    int CLOSE = 10;
    int OF_FINANCE = 20;
    int RELEASE = 30;
    int RELEASE_DUE = 31;
    int RELEASE_PLACED = 32;
    int INDEX_OLD_PAYOUTS = 39;
    int SET_DESTINATION = 40;

    record Settle(Outcome outcome) implements LedgerCommand {
        @Override
        public void write(Encoder out) {
            Command.settle(outcome).write(out);
        }
    }

    /**
     * A run of one checkout shard's outbox, whose first entry has the number {@code after + 1}.
     *
     * @param posted how far the source knows that its outbox is posted. It is below {@code after} while earlier runs are under way
     */
    record Post(int source, long posted, long after, List<Entry> entries) implements LedgerCommand {
        public Post(int source, long after, List<Entry> entries) {
            this(source, after, after, entries);
        }

        /** Its source may be upgraded a moment before this shard, and then sends it again. */
        @Override
        public FeatureLevel since() {
            FeatureLevel needed = FeatureLevel.V0_2;
            for (Entry entry : entries) {
                needed = needed.atLeast(entry.since()) ? needed : entry.since();
            }
            return needed;
        }

        @Override
        public void write(Encoder out) {
            EncodedEntries.write(
                    entries, out.number(POST).number(source).number(posted).number(after));
        }
    }

    /**
     * @param elsewhere what the other ledger shards have at each gateway, if the shard is to choose one
     * @param staleAt from then on another payout may count on that money, so no leader admits this one. Since V0_6
     */
    record PayOut(
            String seller,
            String id,
            String currency,
            long amount,
            Origin origin,
            Holdings elsewhere,
            @Nullable LeaderTime staleAt)
            implements LedgerCommand, Transfer {
        private static final int ELSEWHERE = Origin.LAST_TAG + 1;
        private static final int STALE_AT = ELSEWHERE + 1;

        public PayOut(String seller, String id, String currency, long amount, Origin origin, Holdings elsewhere) {
            this(seller, id, currency, amount, origin, elsewhere, null);
        }

        public PayOut(String seller, String id, String currency, long amount) {
            this(seller, id, currency, amount, Origin.UNKNOWN, Holdings.NONE);
        }

        @Override
        public void write(Encoder out) {
            write(PAY_OUT, out);
        }

        public PayOut at(GatewayNumber gateway) {
            return new PayOut(seller, id, currency, amount, origin.at(gateway), Holdings.NONE);
        }

        public PayOut beside(Holdings read, @Nullable LeaderTime until) {
            return new PayOut(seller, id, currency, amount, origin, read, until);
        }

        private void write(int tag, Encoder out) {
            origin.write(TaggedFields.writeIfAny(out.number(tag)))
                    .nested(ELSEWHERE, elsewhere.orNull())
                    .nested(STALE_AT, staleAt)
                    .end()
                    .text(seller)
                    .text(id)
                    .text(currency)
                    .number(amount);
        }

        @Override
        public OperationRef firstAttempt() {
            return new OperationRef(OperationRef.Kind.PAYOUT, seller, id, 1);
        }

        @Override
        public Command unlessItFails() {
            return new TryPayOut(this);
        }

        static PayOut read(Decoder in) {
            TaggedFields fields = TaggedFields.readIfAny(in, STALE_AT);
            return new PayOut(
                    in.text(),
                    in.text(),
                    in.text(),
                    in.number(),
                    Origin.read(fields),
                    Holdings.in(fields, ELSEWHERE),
                    fields.nested(STALE_AT, LeaderTime::read));
        }
    }

    record TryPayOut(PayOut asked) implements LedgerCommand {
        @Override
        public void write(Encoder out) {
            asked.write(TRY_PAY_OUT, out);
        }
    }

    /**
     * A payout that the gateway took before a restore. It is booked whatever the balance and the holds.
     *
     * @param paidAs the gateway's id if it has been paid, otherwise empty
     */
    record BookPayOut(PayOut asked, String paidAs) implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return asked.origin.gateway().isRecorded() ? FeatureLevel.V0_5 : FeatureLevel.V0_4;
        }

        @Override
        public void write(Encoder out) {
            asked.write(BOOK_PAY_OUT, out);
            out.text(paidAs);
        }
    }

    /** From now on no entry is dated before this time, or before the command's own if that is earlier. */
    record Close(long beforeMs) implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            out.number(CLOSE).number(beforeMs);
        }
    }

    /**
     * Makes a deferred leg's funds payable now.
     *
     * @param placedAtMs see {@link Entry#placedAtMs}
     */
    record Release(String checkout, String seller, long placedAtMs) implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return placedAtMs == 0 ? FeatureLevel.V0_3 : FeatureLevel.V0_7;
        }

        @Override
        public void write(Encoder out) {
            out.number(placedAtMs == 0 ? RELEASE : RELEASE_PLACED)
                    .text(checkout)
                    .text(seller);
            if (placedAtMs != 0) {
                out.number(placedAtMs);
            }
        }
    }

    /** Releases the funds whose time has come, of this many legs at most. */
    record ReleaseDue(int limit) implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            out.number(RELEASE_DUE).number(limit);
        }
    }

    /** One step of {@link OldPayouts}. */
    record IndexOldPayouts() implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_6;
        }

        @Override
        public void write(Encoder out) {
            out.number(INDEX_OLD_PAYOUTS);
        }
    }

    /** @param ifVersion 0 for a seller's first */
    record SetDestination(String seller, String account, long ifVersion, String keyName) implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }

        @Override
        public void write(Encoder out) {
            out.number(SET_DESTINATION)
                    .text(seller)
                    .text(account)
                    .number(ifVersion)
                    .text(keyName);
        }
    }

    record OfFinance(FinanceCommand command) implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return command.since();
        }

        @Override
        public void write(Encoder out) {
            command.write(out.number(OF_FINANCE));
        }
    }

    record KeySpoiled(OperationRef ref, long leftMs) implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            SpoiledKeys.note(ref, leftMs).write(out);
        }
    }

    /** The gateway has kept this payout pending, so a later leader needn't hurry to ask about it. */
    record WithBank(OperationRef ref) implements LedgerCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_6;
        }

        @Override
        public void write(Encoder out) {
            ref.write(out.number(WITH_BANK));
        }
    }

    static LedgerCommand read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case SETTLE -> new Settle(Outcome.read(in));
            case SpoiledKeys.COMMAND -> new KeySpoiled(OperationRef.read(in), in.number());
            case OF_FINANCE -> new OfFinance(FinanceCommand.read(in));
            case POST -> new Post(in.count(), in.number(), in.number(), in.list(Entry::read));
            case PAY_OUT -> PayOut.read(in);
            case BOOK_PAY_OUT -> new BookPayOut(PayOut.read(in), in.text());
            case TRY_PAY_OUT -> new TryPayOut(PayOut.read(in));
            case WITH_BANK -> new WithBank(OperationRef.read(in));
            case SET_DESTINATION -> new SetDestination(in.text(), in.text(), in.number(), in.text());
            case CLOSE -> new Close(in.number());
            case RELEASE -> new Release(in.text(), in.text(), 0);
            case RELEASE_PLACED -> new Release(in.text(), in.text(), in.number());
            case INDEX_OLD_PAYOUTS -> new IndexOldPayouts();
            case RELEASE_DUE -> new ReleaseDue(in.count());
            default -> throw MalformedException.unknown("ledger command", tag);
        };
    }
}
