package pay.tessaly.api;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.recovery.LaterGateways;
import pay.tessaly.money.checkout.PaymentMethod;
import pay.tessaly.money.journal.Account;
import pay.tessaly.money.journal.Entry;
import pay.tessaly.money.journal.GatewayFunds;
import pay.tessaly.money.saga.GatewayNumber;

/** How a payment's request and answer name gateways. */
public final class GatewayJson {
    public static final String METHODS = "payment_methods";
    private static final String GATEWAY = "gateway";
    private static final Set<String> METHOD_FIELDS = Set.of(GATEWAY, "token");

    private GatewayJson() {}

    /** Empty for an order that lists none. A generated client sends an empty list beside its plain method. */
    public static List<PaymentMethod> methods(Exchange exchange, Fields order) {
        if (!order.has(METHODS) || order.isEmptyList(METHODS)) {
            return List.of();
        }
        if (order.has("payment_method")) {
            throw order.invalid(METHODS, "can't be given beside payment_method");
        }
        List<PaymentMethod> methods = new ArrayList<>();
        for (Fields method : order.objects(METHODS, PaymentMethod.MAX_PER_ORDER, METHOD_FIELDS)) {
            int place = named(exchange, method).place();
            if (methods.stream().anyMatch(earlier -> earlier.place() == place)) {
                throw method.invalid(GATEWAY, "has another method in this order");
            }
            methods.add(new PaymentMethod(place, Valid.paymentMethod(method.nameOf("token"), method.text("token"))));
        }
        return methods;
    }

    /** The one that a payout or a run asks for. {@link GatewayNumber#BY_HASH} leaves the choice to the ledger. */
    public static GatewayNumber wanted(Exchange exchange, Fields body) {
        if (!body.has(GATEWAY)) {
            return GatewayNumber.BY_HASH;
        }

        return named(exchange, body).number();
    }

    private static GatewayEntry named(Exchange exchange, Fields fields) {
        GatewayEntry entry = GatewayRoster.of(exchange.placement()).named(fields.text(GATEWAY));
        if (entry == null && LaterGateways.suspect(exchange.reactor(), exchange.placement())) {
            throw Problem.unavailable("the cluster was restored, and may have lost the gateway in "
                    + fields.nameOf(GATEWAY) + "; it waits for `tpay recover --gateways`");
        }
        if (entry == null) {
            throw new BySettings(fields.invalid(GATEWAY, "is not the name of one of the cluster's gateways"));
        }
        return entry;
    }

    static void writeMethods(List<PaymentMethod> methods, GatewayRoster roster, JsonBuffer json) {
        if (!methods.isEmpty()) {
            Json.objects(
                    json,
                    METHODS,
                    methods,
                    method -> json.writeStringProperty(GATEWAY, roster.nameAt(method.place()))
                            .writeStringProperty("token", method.token()));
        }
    }

    /** For a record that may name neither a gateway nor an owner. */
    public static void writeIfKnown(
            String field, GatewayNumber gateway, String owner, GatewayRoster roster, JsonBuffer json) {
        if (gateway.isRecorded() || !owner.isEmpty() || roster.count() == 1) {
            json.writeStringProperty(field, roster.nameOf(gateway, owner));
        }
    }

    static void writeOf(Entry entry, GatewayRoster roster, JsonBuffer json) {
        Json.optional(json, GATEWAY, nameOf(entry, roster));
    }

    /** Empty unless it moves money at a gateway. An older fee or break may not say which. */
    public static String nameOf(Entry entry, GatewayRoster roster) {
        if (entry.changeOf(Account.CLEARING) == 0) {
            return "";
        }
        OptionalInt place = GatewayFunds.placeOf(entry, roster.founded());
        return place.isEmpty() && roster.founded() > 1 ? "" : roster.nameAt(place.orElse(0));
    }

    /** @param owner the checkout, or a payout's seller */
    public static void write(GatewayNumber gateway, String owner, GatewayRoster roster, JsonBuffer json) {
        json.writeStringProperty(GATEWAY, roster.nameOf(gateway, owner));
    }
}
