package pay.tessaly.money.reconcile;

import java.util.OptionalInt;

/** Shows a row's gateway, in a field for which that row has no other use. */
public final class GatewayLabel {
    private static final String PREFIX = "gateway ";

    private GatewayLabel() {}

    public static String of(int place) {
        return PREFIX + (place + 1);
    }

    public static OptionalInt placeIn(String text) {
        return text.matches(PREFIX + "[1-9][0-9]{0,3}")
                ? OptionalInt.of(Integer.parseInt(text.substring(PREFIX.length())) - 1)
                : OptionalInt.empty();
    }
}
