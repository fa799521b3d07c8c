package pay.tessaly.money.checkout;

import org.jspecify.annotations.Nullable;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.base.MalformedException;
import pay.tessaly.base.TaggedFields;
import pay.tessaly.money.saga.Command;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.Origin;

/** The commands that only a restored checkout shard gets. */
public sealed interface RestorationCommand extends Command {
    /** The checkout that it is about, if any. */
    @Nullable
    String subject();

    /** The shard belongs to this cluster, which was made from a backup. */
    record Begin(long cluster) implements RestorationCommand {
        @Override
        public @Nullable String subject() {
            return null;
        }
    }

    /** The restore is finished, so no late fact that is booked from now on was booked by the lost cluster. */
    record End() implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }

        @Override
        public @Nullable String subject() {
            return null;
        }
    }

    /**
     * The gateways' records show a checkout elsewhere than the backup did, at several, or with another plan of steps.
     *
     * @param abandoned the others that may have a hold for it
     */
    record Relocate(String subject, GatewayNumber gateway, GatewaySet abandoned, boolean oneCapture)
            implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return oneCapture ? FeatureLevel.V0_7 : FeatureLevel.V0_5;
        }
    }

    /**
     * The gateway shows that the lost cluster went on to this payment attempt.
     *
     * @param before the authorization of the attempt before it
     * @param hold its own. It is pending only if it waits for its shopper at the {@code actionUrl}
     */
    record AdoptAttempt(
            String subject,
            int number,
            GatewayNumber gatewayBefore,
            Trace before,
            GatewayNumber gateway,
            Trace hold,
            String actionUrl)
            implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_7;
        }
    }

    /** An order whose authorization the gateway shows, or that needs none. */
    record Resubmit(String subject, Order order, Origin origin) implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return order.since().atLeast(FeatureLevel.V0_4) ? order.since() : FeatureLevel.V0_4;
        }
    }

    /** A refund that the gateway doesn't show. It is booked only if it gives the card nothing, since then it never had a call. */
    record RefundToSources(CheckoutCommand.AskRefund asked) implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_5;
        }

        @Override
        public String subject() {
            return asked.checkout();
        }
    }

    /** A full refund whose parts at the gateway are booked. It is refused if any other would give the card something. */
    record RefundAllToSources(CheckoutCommand.RefundAll asked) implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_5;
        }

        @Override
        public String subject() {
            return asked.checkout();
        }
    }

    /** A provider's list or the feed has the capture of this part, which the search may have missed when its record was read. */
    record ReadAgain(String subject, String part) implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_8;
        }
    }

    /** Its client says that every cancel of this checkout has been sent again. */
    record Confirm(String subject) implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return FeatureLevel.V0_6;
        }
    }

    /**
     * An allocation that finance repeats before the resume.
     *
     * @param disputed how much of the chargeback hadn't been won back when it was first made, or 0 if that isn't stated
     */
    record Reallocate(ChargebackAllocation asked, long disputed) implements RestorationCommand {
        @Override
        public FeatureLevel since() {
            return disputed == 0 ? FeatureLevel.V0_5 : FeatureLevel.V0_6;
        }

        @Override
        public String subject() {
            return asked.checkout();
        }
    }

    /**
     * A refund that the gateway shows.
     *
     * @param asked its seller may be empty, since the capture names the leg
     * @param operation the gateway's id of the refund
     * @param terms what the gateway has of its {@link RefundTerms}, or empty
     */
    record BookRefund(
            CheckoutCommand.AskRefund asked, String capture, String operation, Trace.Status status, String terms)
            implements RestorationCommand {
        private static final int TERMS = 1;

        public BookRefund(CheckoutCommand.AskRefund asked, String capture, String operation, Trace.Status status) {
            this(asked, capture, operation, status, "");
        }

        /** With the terms, if a cluster at this level can read them. A row has only the card's part, and they give the rest. */
        public BookRefund withTerms(String shown, FeatureLevel level) {
            CheckoutCommand.AskRefund gross =
                    asked.seller().isEmpty() ? asked.of("", RefundTerms.grossOf(asked.amount(), shown)) : asked;
            return level.atLeast(FeatureLevel.V0_5) ? new BookRefund(gross, capture, operation, status, shown) : this;
        }

        @Override
        public FeatureLevel since() {
            return terms.isEmpty() && asked.allocation().isUsual() ? FeatureLevel.V0_4 : FeatureLevel.V0_5;
        }

        @Override
        public String subject() {
            return asked.checkout();
        }

        /** For the refund's row in the feed, which has its capture as the parent. */
        public static BookRefund ofRow(OperationRef ref, long amount, String capture, String operation) {
            var asked = new CheckoutCommand.AskRefund(ref.owner(), ref.part(), "", amount);
            return new BookRefund(asked, capture, operation, Trace.Status.SUCCEEDED);
        }

        public void writeFields(Encoder out) {
            TaggedFields.writeIfAny(out).text(TERMS, terms).end();
            asked.write(out);
            out.choice(status).text(capture).text(operation);
        }

        public static BookRefund read(Decoder in) {
            String terms = TaggedFields.readIfAny(in, TERMS).text(TERMS);
            in.skipIf(CheckoutCommand.ASK_REFUND);
            CheckoutCommand.AskRefund asked = CheckoutCommand.AskRefund.read(in);
            Trace.Status status = in.choice(Trace.Status.ALL);
            return new BookRefund(asked, in.text(), in.text(), status, terms);
        }
    }

    @Override
    default FeatureLevel since() {
        return FeatureLevel.V0_4;
    }

    @Override
    default void write(Encoder out) {
        out.number(CheckoutCommand.OF_RESTORE);
        switch (this) {
            case Begin(long cluster) -> out.number(0).number(cluster);
            case End() -> out.number(21);
            case Resubmit(String id, Order order, Origin origin) ->
                order.write(origin.writeIfKnown(out.number(1)).text(id));
            case Relocate(String id, GatewayNumber gateway, GatewaySet abandoned, boolean oneCapture) ->
                abandoned.write(out.number(oneCapture ? 20 : 9).text(id).number(gateway.number()));
            case Reallocate(ChargebackAllocation asked, long disputed) ->
                asked.write(disputed == 0 ? out.number(4) : out.number(11).number(disputed));
            case AdoptAttempt found -> {
                found.before.write(
                        out.number(12).text(found.subject).number(found.number).number(found.gatewayBefore.number()));
                found.hold.write(out.number(found.gateway.number()));
                out.text(found.actionUrl);
            }
            case ReadAgain(String id, String part) -> out.number(22).text(id).text(part);
            case Confirm(String id) -> out.number(10).text(id);
            case BookRefund refund -> refund.writeFields(out.number(2));
            case RefundToSources refund -> refund.asked.write(out.number(3));
            case RefundAllToSources refund -> refund.asked.write(out.number(3));
        }
    }

    /** Reads what follows {@link CheckoutCommand#OF_RESTORE}. */
    static RestorationCommand read(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> new Begin(in.number());
            case 21 -> new End();
            case 22 -> new ReadAgain(in.text(), in.text());
            case 1 -> {
                Origin origin = Origin.readIfKnown(in);
                yield new Resubmit(in.text(), Order.read(in), origin);
            }
            case 9, 20 -> new Relocate(in.text(), GatewayNumber.of(in.count()), GatewaySet.read(in), tag == 20);
            case 4, 11 -> {
                long disputed = tag == 4 ? 0 : in.number();
                yield new Reallocate(ChargebackAllocation.read(in), disputed);
            }
            case 12 ->
                new AdoptAttempt(
                        in.text(),
                        in.count(),
                        GatewayNumber.of(in.count()),
                        Trace.read(in),
                        GatewayNumber.of(in.count()),
                        Trace.read(in),
                        in.text());
            case 10 -> new Confirm(in.text());
            case 2 -> BookRefund.read(in);
            case 3 ->
                switch (CheckoutCommand.read(in)) {
                    case CheckoutCommand.AskRefund asked -> new RefundToSources(asked);
                    case CheckoutCommand.RefundAll asked -> new RefundAllToSources(asked);
                    default -> throw new MalformedException("expected a refund");
                };
            default -> throw MalformedException.unknown("command of a restore", tag);
        };
    }
}
