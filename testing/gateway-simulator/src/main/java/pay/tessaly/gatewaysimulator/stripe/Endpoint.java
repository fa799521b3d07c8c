package pay.tessaly.gatewaysimulator.stripe;

import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.gatewaysimulator.rules.CallKind;
import pay.tessaly.http.Request;

/** The calls that the fake serves, with the parameters that it understands. It refuses any other, as Stripe refuses unknown ones. */
enum Endpoint {
    CREATE_INTENT(
            "POST payment_intents",
            CallKind.AUTHORIZATION,
            "allowed_payment_method_types payment_method_types amount capture_method confirm currency customer description "
                    + "error_on_requires_action metadata off_session payment_method return_url transfer_group"),
    CONFIRM(
            "POST payment_intents/*/confirm",
            CallKind.AUTHORIZATION,
            "error_on_requires_action off_session payment_method return_url"),
    CAPTURE("POST payment_intents/*/capture", CallKind.CAPTURE, "amount_to_capture metadata"),
    UPDATE("POST payment_intents/*", CallKind.VOID, "metadata"),
    CANCEL("POST payment_intents/*/cancel", CallKind.VOID, "cancellation_reason"),
    CREATE_REFUND("POST refunds", CallKind.REFUND, "amount charge metadata payment_intent reason"),
    CREATE_TRANSFER(
            "POST transfers", CallKind.PAYOUT, "amount currency description destination metadata transfer_group"),
    CREATE_CUSTOMER("POST customers", CallKind.PROFILE, "description"),
    FOUND_INTENTS("GET payment_intents/search", CallKind.HOLDS, "limit page query"),
    INTENT("GET payment_intents/*", CallKind.READ, ""),
    CHARGE("GET charges/*", CallKind.READ, ""),
    REFUND("GET refunds/*", CallKind.READ, ""),
    TRANSFER("GET transfers/*", CallKind.READ, ""),
    DISPUTE("GET disputes/*", CallKind.READ, ""),
    INTENTS("GET payment_intents", CallKind.HOLDS, "created limit starting_after"),
    CHARGES("GET charges", CallKind.SEARCH, "created limit starting_after payment_intent transfer_group"),
    REFUNDS("GET refunds", CallKind.SEARCH, "created limit starting_after charge payment_intent"),
    TRANSFERS("GET transfers", CallKind.SEARCH, "created limit starting_after destination transfer_group"),
    TRANSACTIONS("GET balance_transactions", CallKind.SETTLEMENTS, "created limit starting_after source type"),
    BALANCE("GET balance", CallKind.PROFILE, ""),
    ACCOUNT("GET account", CallKind.PROFILE, ""),
    CONNECTED_ACCOUNT("GET accounts/*", CallKind.PROFILE, "");

    /** @param id the one in the path, or empty */
    record Call(Endpoint endpoint, String path, String id) {}

    private static final Pattern PATH = Pattern.compile("/v1/([a-z_]+)(?:/([^/?]+)(/[a-z]+)?)?(?:\\?.*)?");

    final CallKind kind;
    final String route;

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    final Set<String> parameters;

    Endpoint(String route, CallKind kind, String parameters) {
        this.route = route;
        this.kind = kind;
        this.parameters = Set.of(parameters.split(" "));
    }

    boolean isRead() {
        return route.startsWith("GET");
    }

    boolean isOutflow() {
        return this == CREATE_REFUND || this == CREATE_TRANSFER;
    }

    static @Nullable Call of(Request request) {
        Matcher path = PATH.matcher(request.target());
        if (!path.matches()) {
            return null;
        }
        String name = path.group(2) == null ? "" : path.group(2);
        String id = name.equals("search") ? "" : name;
        String route = request.method()
                + ' '
                + path.group(1)
                + (name.isEmpty() ? "" : id.isEmpty() ? "/" + name : "/*")
                + (path.group(3) == null ? "" : path.group(3));
        return Stream.of(values())
                .filter(each -> each.route.equals(route))
                .findFirst()
                .map(each -> new Call(each, request.target().split("\\?", 2)[0], id))
                .orElse(null);
    }
}
