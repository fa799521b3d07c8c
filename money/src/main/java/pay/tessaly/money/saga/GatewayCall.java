package pay.tessaly.money.saga;

import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encoder;
import pay.tessaly.base.MalformedException;

/**
 * A committed intent to make one gateway operation. The same ref always comes with the same request.
 *
 * @param sinceMs when the intent was committed, by the wall clock. Its key wasn't used before
 * @param subject the payment method, or the gateway's id of the operation that this one builds on
 */
public record GatewayCall(
        OperationRef ref,
        GatewayNumber gateway,
        long sinceMs,
        long amount,
        String currency,
        String subject,
        Detail detail) {
    public static final Detail PLAIN = new Plain();

    /** What only some calls have. */
    public sealed interface Detail {}

    public record Plain() implements Detail {}

    /**
     * An authorization. The gateway keeps its terms for a restore.
     *
     * @param returnUrl where its shopper goes after a challenge, or empty if none is allowed
     * @param captures how many calls will follow its success without being asked for
     */
    public record Holding(String returnUrl, String terms, int captures) implements Detail {
        /** For one that is only looked up. */
        public Holding(String returnUrl, String terms) {
            this(returnUrl, terms, 0);
        }
    }

    /** A capture of legs that their client asked for one by one. The gateway keeps its terms for a restore. */
    public record OneLeg(String terms) implements Detail {}

    /** A capture whose hold is voided. No copy can succeed any more, so it need only be looked up. */
    public record Barred() implements Detail {}

    /** A void or reversal. The gateway keeps the reason for a restore. */
    public record Undoing(String reason) implements Detail {}

    /** A refund that a client asked for. The gateway keeps its terms for a restore. */
    public record Refunding(String terms) implements Detail {}

    /** A payout to a seller who has a destination. */
    public record Paying(String account) implements Detail {}

    public boolean isPerLeg() {
        return detail instanceof OneLeg;
    }

    public boolean isBarred() {
        return detail instanceof Barred;
    }

    /** Empty if the order allows no challenge. */
    public String returnUrl() {
        return detail instanceof Holding holding ? holding.returnUrl : "";
    }

    /** See {@link Holding}. */
    public int capturesToCome() {
        return detail instanceof Holding holding ? holding.captures : 0;
    }

    /** What the gateway keeps as the operation's {@code metadata.reason} or {@code metadata.terms}, or empty. */
    public String reason() {
        return switch (detail) {
            case OneLeg(String terms) -> terms;
            case Undoing(String reason) -> reason;
            case Refunding(String terms) -> terms;
            case Holding holding -> holding.terms;
            case Plain _, Barred _, Paying _ -> "";
        };
    }

    /** Its gateway's place in the list. */
    public int place(int gateways) {
        return gateway.place(ref.owner(), gateways);
    }

    public GatewayCall with(Detail other) {
        return new GatewayCall(ref, gateway, sinceMs, amount, currency, subject, other);
    }

    public GatewayCall since(long otherMs) {
        return new GatewayCall(ref, gateway, otherMs, amount, currency, subject, detail);
    }

    public GatewayCall asAttempt(OperationRef other, long otherAmount) {
        return new GatewayCall(other, gateway, sinceMs, otherAmount, currency, subject, detail);
    }

    /** All but the ref. This form is only ever in memory. */
    public void writeTerms(Encoder out) {
        out.number(gateway.number())
                .number(sinceMs)
                .number(amount)
                .text(currency)
                .text(subject);
        switch (detail) {
            case Plain _ -> out.number(0);
            case Holding(String url, String terms, int captures) ->
                out.number(1).text(url).text(terms).number(captures);
            case OneLeg(String terms) -> out.number(2).text(terms);
            case Barred _ -> out.number(3);
            case Paying(String account) -> out.number(9).text(account);
            case Undoing(String reason) -> out.number(4).text(reason);
            case Refunding(String terms) -> out.number(5).text(terms);
        }
    }

    public static GatewayCall readTerms(OperationRef ref, Decoder in) {
        return new GatewayCall(
                ref, GatewayNumber.of(in.count()), in.number(), in.number(), in.text(), in.text(), readDetail(in));
    }

    private static Detail readDetail(Decoder in) {
        int tag = in.count();
        return switch (tag) {
            case 0 -> PLAIN;
            case 1 -> new Holding(in.text(), in.text(), in.count());
            case 2 -> new OneLeg(in.text());
            case 3 -> new Barred();
            case 4 -> new Undoing(in.text());
            case 5 -> new Refunding(in.text());
            case 9 -> new Paying(in.text());
            default -> throw MalformedException.unknown("detail of a call", tag);
        };
    }
}
