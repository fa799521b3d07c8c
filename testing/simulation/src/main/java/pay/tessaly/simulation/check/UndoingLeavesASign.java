package pay.tessaly.simulation.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.http.Request;
import pay.tessaly.simulation.world.Machine;
import pay.tessaly.simulation.world.Scenario;
import pay.tessaly.simulation.world.World;

/** No reversal that a restored cluster wouldn't search for is sent before the void, which it would find. */
public final class UndoingLeavesASign implements Scenario {
    private static final Pattern REVERSAL = Pattern.compile("reference\":\"[^:]+:x:([^:]+):[^:]*:(\\d+)\"");

    private final World world;

    public UndoingLeavesASign(World world) {
        this.world = world;
        world.gateway().onCall(this::onCall);
    }

    private void onCall(Machine caller, Request request) {
        Matcher reversal = REVERSAL.matcher(new String(request.body(), UTF_8));
        if (reversal.find() && !reversal.group(2).equals("1") && !isVoided(reversal.group(1))) {
            world.time().fail(caller + " tried again to reverse " + reversal.group(1) + " before its void", null);
        }
    }

    private boolean isVoided(String checkout) {
        return world.gateway().operations().stream()
                .anyMatch(operation -> operation.type() == OperationType.VOID && checkout.equals(operation.checkout()));
    }
}
