package pay.tessaly.money.checkout;

import java.util.List;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.Encodable;
import pay.tessaly.base.Encoder;

/**
 * What one payment attempt pays with: a plain token, or one for each of several gateways.
 *
 * @param lostTerms empty, unless a restore has lost the tokens. Then it is the {@link HoldTerms} that the gateway shows
 */
public record Tender(String token, List<PaymentMethod> methods, String lostTerms) implements Encodable {
    public Tender(String token, List<PaymentMethod> methods) {
        this(token, methods, "");
    }

    static Tender of(Order order) {
        return new Tender(order.paymentMethod(), order.paymentMethods());
    }

    static Tender lost(String terms) {
        return new Tender("", List.of(), terms);
    }

    public boolean isLost() {
        return token.isEmpty() && methods.isEmpty();
    }

    @Override
    public void write(Encoder out) {
        out.text(token).list(methods, PaymentMethod::write).text(lostTerms);
    }

    static Tender read(Decoder in) {
        return new Tender(in.text(), in.list(PaymentMethod::read), in.text());
    }

    /** Leaves the tokens out, so that they can't reach a log. */
    @Override
    public String toString() {
        return "Tender" + methods;
    }
}
