package pay.tessaly.api.payments;

import java.util.ArrayList;
import java.util.List;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.Valid;
import pay.tessaly.money.checkout.Metadata;
import pay.tessaly.money.checkout.Order;

/** An order as it was read, beside the texts that went into it. Screening would otherwise decode them again. */
record OrderFields(
        Order order, String shopper, String currency, String paymentMethod, List<Order.Leg> legs, Metadata metadata) {
    static OrderFields read(Exchange exchange, Fields body) {
        String capture = body.has("capture") ? body.text("capture") : "automatic";
        if (!capture.equals("automatic") && !capture.equals("manual")) {
            throw body.invalid("capture", "must be automatic or manual");
        }
        String shopper = body.id("shopper");
        String currency = body.currency("currency");
        String paymentMethod =
                body.has("payment_method") ? Valid.paymentMethod("payment_method", body.text("payment_method")) : "";
        int timeoutS = (int) body.whole("timeout_s", 1, Integer.MAX_VALUE, Order.DEFAULT_TIMEOUT_S);
        List<Fields> ofLegs = body.objects("legs", Order.MAX_LEGS, LegFields.ALL);
        List<Order.Leg> legs = LegFields.read(ofLegs);
        Metadata metadata = Notes.metadata(exchange, body);
        Order order = new Order(shopper, currency, paymentMethod, timeoutS, capture.equals("manual"), legs)
                .with(metadata)
                .withDeferrals(PayableFields.of(ofLegs));
        return new OrderFields(order, shopper, currency, paymentMethod, legs, metadata);
    }

    List<String> sellers() {
        List<String> sellers = new ArrayList<>(legs.size());
        for (Order.Leg leg : legs) {
            sellers.add(leg.seller());
        }
        return sellers;
    }
}
