package pay.tessaly.simulation.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import pay.tessaly.http.Headers;
import pay.tessaly.http.Request;
import pay.tessaly.http.Response;
import pay.tessaly.simulation.world.Timeline;
import pay.tessaly.simulation.world.World;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Stands before the gateway with a rate limit one second deep, stray refusals, and a bank that keeps payouts pending. */
final class GatewayFront {
    private static final JsonMapper JSON = new JsonMapper();

    private final Timeline time;
    private final int status;
    private final Map<String, ObjectNode> bankTransfers = new HashMap<>();
    private double capacityPerS = 1e9;
    private double tokens;
    private long refilledUs;
    private double strayShare;
    private boolean bankIsSlow;
    long calls;
    long throttled;
    long polls;

    GatewayFront(World world) {
        time = world.time();
        status = time.chance(0.5) ? 429 : 503;
        world.gateway().intercept(this::answer);
    }

    void limit(double perS) {
        capacityPerS = perS;
    }

    void refuseAtRandom(double share) {
        strayShare = share;
    }

    /** It never calls back. */
    void keepPayoutsPending(boolean pending) {
        bankIsSlow = pending;
    }

    @Nullable
    Response answer(Request request) {
        if (request.target().startsWith("/v1/settlements") || request.target().startsWith("/challenges/")) {
            return null;
        }
        calls++;
        tokens = Math.min(capacityPerS, tokens + capacityPerS * (time.nowUs() - refilledUs) / 1e6);
        refilledUs = time.nowUs();
        if (time.chance(strayShare) || tokens < 1) {
            throttled++;
            return new Response(status, Headers.NONE, new byte[0]);
        }
        tokens--;
        ObjectNode transfer = bankTransfers.get(request.target());
        polls += transfer == null ? 0 : 1;
        if (bankIsSlow && request.target().equals("/v1/payouts")) {
            String id = "op_bank" + bankTransfers.size();
            transfer =
                    ((ObjectNode) JSON.readTree(request.body())).put("id", id).put("type", "payout");
            bankTransfers.put("/v1/operations/" + id, transfer);
        }
        if (transfer == null) {
            return null;
        }
        transfer.put("status", bankIsSlow ? "pending" : "succeeded");
        return new Response(200, Headers.JSON, transfer.toString().getBytes(UTF_8));
    }
}
