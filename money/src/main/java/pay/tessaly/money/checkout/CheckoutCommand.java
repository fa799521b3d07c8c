package pay.tessaly.money.checkout;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.base.Text;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;
import pay.tessaly.money.saga.Outcome;
import pay.tessaly.money.saga.SpoiledKeys;
import pay.tessaly.money.saga.Transfer;

/** Everything that can change a checkout shard. */
public sealed interface CheckoutCommand extends Command {
    int SUBMIT = 1;
    int SIGNAL = 2;
    int ASK_REFUND = 3;
    int POSTED = 4;
    int CAPTURED = 5;
    int TRY_REFUND = 6;
    int UNDO = 7;
    int START = 8;
    int START_WITH_ONE_CAPTURE = 35;
    int END_HOLD_WATCH = 15;
    int WATCH_HOLD = 16;
    int WAKE_DUE = 20;
    int PARK = 21;
    int WAKE_URGENT = 22;
    int WAKE_AT_GATEWAY = 23;
    int CAPTURE_LEG = 30;
    int CANCEL_LEG = 31;
    int REFUND_ALL = 60;
    int ALLOCATE = 61;
    int DIVIDE = 36;
    int DIVIDE_AT_VERSION = 37;
    int CHALLENGED = 70;
    int RESUME = 71;
    int PASSED_IN_TIME = 72;
    int OF_RESTORE = 85;
    int FAIL_OVER = 75;
    int ATTEMPT = 76;

    record Settle(Outcome outcome) implements CheckoutCommand {
        @Override
        public void write(Encoder out) {
            Command.settle(outcome).write(out);
        }
    }

    /**
     * Several captures of one checkout have succeeded.
     *
     * @param legs what {@link #writeLeg} wrote for each. Only forks of it are read
     */
    record Captured(String id, int count, Decoder legs) implements CheckoutCommand {
        public Captured(String id, List<Outcome> legs) {
            this(id, legs.size(), new Decoder(((Encodable) out -> legs.forEach(leg -> writeLeg(leg, out))).toBytes()));
        }

        interface Visitor {
            /** Returns whether that changed anything. */
            boolean captured(Text seller, int attempt, Text operation);
        }

        @Override
        public void write(Encoder out) {
            legs.fork().copyRest(out.number(CAPTURED).text(id).number(count));
        }

        public static Command of(String id, int count, Encoder legs) {
            return new Captured(id, count, new Decoder(legs.array(), 0, legs.size()));
        }

        private static void writeLeg(Outcome leg, Encoder out) {
            writeLeg(Text.of(leg.ref().part()), leg.ref().attempt(), Text.of(leg.operation()), out);
        }

        public static void writeLeg(Text seller, int attempt, Text operation, Encoder out) {
            seller.write(out);
            operation.write(out.number(attempt));
        }

        /** Returns whether any of them changed anything. */
        boolean visit(Visitor each) {
            boolean changed = false;
            Decoder in = legs.fork();
            for (int leg = 0; leg < count; leg++) {
                changed |= each.captured(in.slice(), in.count(), in.slice());
            }
            return changed;
        }

        OperationRef ref(Text seller, int attempt) {
            return new OperationRef(OperationRef.Kind.CAPTURE, id, seller.toString(), attempt);
        }

        List<Outcome> outcomes() {
            List<Outcome> all = new ArrayList<>();
            visit((seller, attempt, operation) ->
                    all.add(new Outcome(ref(seller, attempt), Outcome.Result.SUCCEEDED, operation.toString())));
            return all;
        }

        private static Captured readUnchecked(Decoder in) {
            return new Captured(in.text(), in.count(), in.take(in.remaining()));
        }

        static Captured read(Decoder in) {
            Captured captured = readUnchecked(in);
            Decoder each = captured.legs.fork();
            for (int leg = 0; leg < captured.count; leg++) {
                each.skipText().count();
                each.skipText();
            }
            return captured;
        }
    }

    /**
     * @param origin a shard below V0_5 drops it, so that no checkout is refused during an upgrade
     * @param provedNew the leader has found that nothing has this id, which spares each replica a search of its index
     * @param oneCapture the leader has placed it at a gateway that allows only one
     */
    record Submit(String id, Order order, Origin origin, boolean provedNew, boolean oneCapture)
            implements CheckoutCommand {
        public Submit(String id, Order order, Origin origin, boolean provedNew) {
            this(id, order, origin, provedNew, false);
        }

        public Submit(String id, Order order) {
            this(id, order, Origin.UNKNOWN, false);
        }

        static Submit read(Decoder in) {
            Origin origin = Origin.readIfKnown(in);
            return new Submit(
                    in.text(),
                    Order.read(in),
                    origin,
                    in.remaining() > 0 && in.flag(),
                    in.remaining() > 0 && in.flag());
        }

        @Override
        public FeatureLevel since() {
            return oneCapture ? FeatureLevel.V0_7 : order.since();
        }

        @Override
        public void write(Encoder out) {
            order.write(origin.writeIfKnown(out.number(SUBMIT)).text(id));
            if (oneCapture) {
                out.flag(provedNew).flag(true);
            } else if (provedNew) {
                out.flag(true);
            }
        }

        public Submit at(GatewayNumber gateway) {
            return new Submit(id, order, origin.at(gateway), provedNew, oneCapture);
        }

        public Submit withOneCapture() {
            return new Submit(id, order, origin, provedNew, true);
        }

        /** From V0_5 on the order is all the rest of the command, so no replica need walk it to find its end. */
        public Command asProvedNew(FeatureLevel level) {
            if (level.atLeast(FeatureLevel.V0_5)) {
                return out -> order.write(origin.writeIfKnown(out.number(oneCapture ? START_WITH_ONE_CAPTURE : START))
                        .text(id));
            }
            return new Submit(id, order, origin, true);
        }

        private static Submit readStart(Decoder in, boolean oneCapture) {
            Origin origin = Origin.readIfKnown(in);
            String id = in.text();
            byte[] order = in.rest();
            return new Submit(id, new Order(order, 0, order.length), origin, true, oneCapture);
        }
    }

    enum Action {
        CANCEL,
        CAPTURE,
        EXPIRE,
        /** Only for one that waits for its shopper, so no shard below {@link FeatureLevel#V0_3} is sent it. */
        LOOK_LATER,
        /** Only a leader proposes this and the next, and only at {@link FeatureLevel#V0_6}. */
        DOUBT_CAPTURES,
        SHOW_UNDOING;

        static final List<Action> ALL = List.of(values());
    }

    record Signal(String id, Action action) implements CheckoutCommand {
        @Override
        public void write(Encoder out) {
            out.number(SIGNAL).text(id).choice(action);
        }
    }

    record CaptureLeg(String id, String seller, LegTerms terms) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return terms.since();
        }

        @Override
        public void write(Encoder out) {
            terms.write(out.number(CAPTURE_LEG).text(id).text(seller));
        }
    }

    record CancelLeg(String id, String seller) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            out.number(CANCEL_LEG).text(id).text(seller);
        }
    }

    /** The gateway has made the authorization, and waits for its shopper at this URL. */
    record Challenged(OperationRef ref, String operation, String url) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            ref.write(out.number(CHALLENGED));
            out.text(operation).text(url);
        }
    }

    /** The shopper is back. It changes nothing, since only the gateway knows how that went, but the leader asks at once. */
    record Resume(String id) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            out.number(RESUME).text(id);
        }
    }

    /** A read shows that the shopper passed before the deadline. */
    record PassedInTime(String id, long captureBeforeMs) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return captureBeforeMs == 0 ? FeatureLevel.V0_3 : FeatureLevel.V0_7;
        }

        @Override
        public void write(Encoder out) {
            out.number(PASSED_IN_TIME).text(id);
            if (captureBeforeMs != 0) {
                out.number(captureBeforeMs);
            }
        }
    }

    /** This attempt at an authorization is in doubt, and the next is to go to another gateway. */
    record FailOver(OperationRef ref, GatewayNumber to, boolean oneCapture) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return oneCapture ? FeatureLevel.V0_7 : FeatureLevel.V0_5;
        }

        @Override
        public void write(Encoder out) {
            ref.write(out.number(FAIL_OVER));
            out.number(to.number());
            if (oneCapture) {
                out.flag(true);
            }
        }
    }

    /** @param gateway the leader fills it in */
    record Attempt(String id, int number, Tender tender, GatewayNumber gateway, boolean oneCapture)
            implements CheckoutCommand {
        public Attempt(String id, int number, Tender tender, GatewayNumber gateway) {
            this(id, number, tender, gateway, false);
        }

        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }

        @Override
        public void write(Encoder out) {
            tender.write(out.number(ATTEMPT).text(id).number(number));
            out.number(gateway.number()).flag(oneCapture);
        }
    }

    record OfRestore(RestorationCommand command) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return command.since();
        }

        @Override
        public void write(Encoder out) {
            command.write(out);
        }
    }

    /** In logs up to release 0.3: the gateway showed that the checkout was being undone, for this reason, before a restore. */
    record Undo(String id, Checkout.Reason reason) implements CheckoutCommand {
        @Override
        public void write(Encoder out) {
            out.number(UNDO).text(id).choice(reason);
        }
    }

    /** The checkout's authorization may have run twice. */
    record WatchHold(String id) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            out.number(WATCH_HOLD).text(id);
        }
    }

    /** The leader has searched for long enough for a spare hold of this checkout. */
    record EndHoldWatch(String id) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            out.number(END_HOLD_WATCH).text(id);
        }
    }

    record AskRefund(String checkout, String id, String seller, long amount, Allocation allocation, RefundNote note)
            implements CheckoutCommand, Transfer {
        private static final int ALLOCATION = 1;

        public AskRefund(String checkout, String id, String seller, long amount, RefundNote note) {
            this(checkout, id, seller, amount, Allocation.USUAL, note);
        }

        public AskRefund(String checkout, String id, String seller, long amount) {
            this(checkout, id, seller, amount, RefundNote.NONE);
        }

        @Override
        public FeatureLevel since() {
            if (!allocation.isUsual()) {
                return FeatureLevel.V0_5;
            }
            return note.hasContent() ? FeatureLevel.V0_3 : FeatureLevel.V0_2;
        }

        @Override
        public void write(Encoder out) {
            write(ASK_REFUND, out);
        }

        private void write(int tag, Encoder out) {
            TaggedFields.writeIfAny(out.number(tag))
                    .nested(ALLOCATION, allocation.isUsual() ? null : allocation)
                    .end();
            note.write(out.text(checkout).text(id).text(seller).number(amount));
        }

        @Override
        public OperationRef firstAttempt() {
            return new OperationRef(OperationRef.Kind.REFUND, checkout, id, 1);
        }

        @Override
        public Command unlessItFails() {
            return new TryRefund(this);
        }

        static AskRefund read(Decoder in) {
            TaggedFields fields = TaggedFields.readIfAny(in, ALLOCATION);
            var usual = new AskRefund(in.text(), in.text(), in.text(), in.number(), RefundNote.read(in));
            Allocation asked = fields.nested(ALLOCATION, from -> Allocation.read(from, usual.amount));
            return asked == null
                    ? usual
                    : new AskRefund(usual.checkout, usual.id, usual.seller, usual.amount, asked, usual.note);
        }

        AskRefund of(String party, long gross) {
            return new AskRefund(checkout, id, party, gross, allocation, note);
        }
    }

    record TryRefund(AskRefund asked) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return asked.since();
        }

        @Override
        public void write(Encoder out) {
            asked.write(TRY_REFUND, out);
        }
    }

    record Allocate(ChargebackAllocation asked) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return asked.isOfShare() ? FeatureLevel.V0_7 : FeatureLevel.V0_5;
        }

        @Override
        public void write(Encoder out) {
            asked.write(out.number(ALLOCATE));
        }
    }

    /**
     * Finance says which legs bear a chargeback of an order's one capture. A leg that is left out bears nothing.
     *
     * @param ifVersion that of the shares which it replaces, or 0 for any
     */
    record Divide(String checkout, String chargeback, List<LegShare> shares, long ifVersion)
            implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return ifVersion == 0 ? FeatureLevel.V0_7 : FeatureLevel.V0_8;
        }

        @Override
        public void write(Encoder out) {
            out.number(ifVersion == 0 ? DIVIDE : DIVIDE_AT_VERSION);
            out.text(checkout).text(chargeback).list(shares, LegShare::write);
            if (ifVersion != 0) {
                out.number(ifVersion);
            }
        }
    }

    /** @param seller empty for all legs */
    record RefundAll(String checkout, String id, String seller, RefundNote note, long maxAmount)
            implements CheckoutCommand {
        public static final long ANY_AMOUNT = 0;

        private static final int MAX_AMOUNT = 1;

        public RefundAll(String checkout, String id, String seller, RefundNote note) {
            this(checkout, id, seller, note, ANY_AMOUNT);
        }

        @Override
        public FeatureLevel since() {
            return maxAmount == ANY_AMOUNT ? FeatureLevel.V0_3 : FeatureLevel.V0_6;
        }

        /** No id is as long as the block's mark. */
        @Override
        public void write(Encoder out) {
            TaggedFields.writeIfAny(out.number(REFUND_ALL))
                    .number(MAX_AMOUNT, maxAmount)
                    .end();
            note.write(out.text(checkout).text(id).text(seller));
        }

        static RefundAll read(Decoder in) {
            long maxAmount = TaggedFields.readIfAny(in, MAX_AMOUNT).number(MAX_AMOUNT);
            return new RefundAll(in.text(), in.text(), in.text(), RefundNote.read(in), maxAmount);
        }
    }

    /** Brings parked checkouts whose time is up into memory. */
    record WakeDue(Waking waking) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return waking.since();
        }

        @Override
        public void write(Encoder out) {
            waking.write(out);
        }
    }

    /** Parks holds that were placed before the shard's upgrade. Later ones park themselves. */
    record Park(List<String> ids) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            out.number(PARK).list(ids, (id, to) -> to.text(id));
        }
    }

    /** A ledger shard has posted this shard's outbox up to and including entry number {@code upTo}. */
    record Posted(int ledgerShard, long upTo) implements CheckoutCommand {
        @Override
        public void write(Encoder out) {
            out.number(POSTED).number(ledgerShard).number(upTo);
        }
    }

    record KeySpoiled(OperationRef ref, long leftMs) implements CheckoutCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_3;
        }

        @Override
        public void write(Encoder out) {
            SpoiledKeys.note(ref, leftMs).write(out);
        }
    }

    /** For a command from the log. Its leader has made it or read it, so its legs aren't checked again. */
    static CheckoutCommand readCommitted(Decoder in) {
        if (in.skipIf(START)) {
            return Submit.readStart(in, false);
        }
        if (in.skipIf(START_WITH_ONE_CAPTURE)) {
            return Submit.readStart(in, true);
        }
        return in.skipIf(CAPTURED) ? Captured.readUnchecked(in) : read(in);
    }

    /** The checkout of a committed command that starts or settles one, if that has nothing in front of it. Otherwise it is empty. */
    static Text usualSubjectOf(Decoder in) {
        if (in.skipIf(START) || in.skipIf(START_WITH_ONE_CAPTURE)) {
            return TaggedFields.skipIfAny(in).slice();
        }
        boolean isNext = in.skipIf(CAPTURED)
                || (in.skipIf(SETTLE) && TaggedFields.skipIfAny(in).skipIf(OperationRef.Kind.AUTHORIZATION.ordinal()));
        return isNext ? in.slice() : Text.EMPTY;
    }

    /** Fails on all that is malformed, so that applying it can't. */
    static CheckoutCommand read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case SETTLE -> new Settle(Outcome.read(in));
            case SpoiledKeys.COMMAND -> new KeySpoiled(OperationRef.read(in), in.number());
            case SUBMIT -> Submit.read(in);
            case SIGNAL -> new Signal(in.text(), in.choice(Action.ALL));
            case CAPTURE_LEG -> new CaptureLeg(in.text(), in.text(), LegTerms.read(in));
            case CANCEL_LEG -> new CancelLeg(in.text(), in.text());
            case CHALLENGED -> new Challenged(OperationRef.read(in), in.text(), in.text());
            case FAIL_OVER ->
                new FailOver(OperationRef.read(in), GatewayNumber.of(in.count()), in.remaining() > 0 && in.flag());
            case ATTEMPT ->
                new Attempt(in.text(), in.count(), Tender.read(in), GatewayNumber.of(in.count()), in.flag());
            case RESUME -> new Resume(in.text());
            case PASSED_IN_TIME -> new PassedInTime(in.text(), in.remaining() > 0 ? in.number() : 0);
            case UNDO -> new Undo(in.text(), in.choice(Checkout.Reason.ALL));
            case OF_RESTORE -> new OfRestore(RestorationCommand.read(in));
            case WATCH_HOLD -> new WatchHold(in.text());
            case END_HOLD_WATCH -> new EndHoldWatch(in.text());
            case ASK_REFUND -> AskRefund.read(in);
            case TRY_REFUND -> new TryRefund(AskRefund.read(in));
            case REFUND_ALL -> RefundAll.read(in);
            case DIVIDE -> new Divide(in.text(), in.text(), in.list(LegShare::read), 0);
            case DIVIDE_AT_VERSION -> new Divide(in.text(), in.text(), in.list(LegShare::read), in.number());
            case ALLOCATE -> new Allocate(ChargebackAllocation.read(in));
            case POSTED -> new Posted(in.count(), in.number());
            case WAKE_DUE, WAKE_URGENT, WAKE_AT_GATEWAY -> new WakeDue(Waking.read(tag, in));
            case PARK -> new Park(in.list(Decoder::text));
            case CAPTURED -> Captured.read(in);
            default -> throw MalformedException.unknown("checkout command", tag);
        };
    }
}
