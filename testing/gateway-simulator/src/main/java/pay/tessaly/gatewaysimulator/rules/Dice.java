package pay.tessaly.gatewaysimulator.rules;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import pay.tessaly.gatewaysimulator.model.OperationType;
import pay.tessaly.gatewaysimulator.model.Weather;

/** One thread's seeded draws. */
final class Dice {
    private static final double NORMAL_P99 = 2.3263478740408408;

    private final int worker;
    private long seed;
    private SplittableRandom random;

    Dice(long seed, int worker) {
        this.worker = worker;
        this.seed = seed;
        this.random = stream();
    }

    /** Starts afresh if the seed is a new one. */
    void follow(long currentSeed) {
        if (currentSeed != seed) {
            seed = currentSeed;
            random = stream();
        }
    }

    boolean chance(double share) {
        return share > 0 && random.nextDouble() < share;
    }

    long below(long bound) {
        return bound <= 0 ? 0 : random.nextLong(bound);
    }

    long latencyUs(Weather weather) {
        Weather.Latency latency = weather.latencyMs();
        double spread = latency.p50() > 0 && latency.p99() > 0 ? latency.p99() / latency.p50() : 1;
        return Math.round(1000 * latency.p50() * StrictMath.pow(spread, random.nextGaussian() / NORMAL_P99));
    }

    long lateUs(Weather weather) {
        double leastMs = weather.lateMs().getFirst();
        return Math.round(
                1000 * (leastMs + random.nextDouble() * (weather.lateMs().getLast() - leastMs)));
    }

    Fault fault(Weather weather) {
        double draw = random.nextDouble();
        double dropRequest = weather.dropRequest();
        double dropResponse = dropRequest + weather.dropResponse();
        double late = dropResponse + weather.late();
        double errorBefore = late + weather.error500Before();
        if (draw >= errorBefore) {
            return draw < errorBefore + weather.error500After() ? Fault.ERROR_AFTER : Fault.NONE;
        } else if (draw >= late) {
            return Fault.ERROR_BEFORE;
        } else if (draw >= dropResponse) {
            return Fault.LATE;
        }
        return draw >= dropRequest ? Fault.DROP_RESPONSE : Fault.DROP_REQUEST;
    }

    boolean issuerDeclines(OperationType type, Weather weather) {
        return chance(
                switch (type) {
                    case AUTHORIZATION -> weather.declineAuth();
                    case CAPTURE -> weather.declineCapture();
                    case REFUND -> weather.declineRefund();
                    case PAYOUT -> weather.declinePayout();
                    case VOID,
                            CHARGEBACK,
                            PAYOUT_RETURN,
                            CHARGEBACK_REVERSAL,
                            FEE,
                            FEE_REVERSAL,
                            BANK_TRANSFER,
                            RESERVE_HOLD -> 0;
                });
    }

    private SplittableRandom stream() {
        return new SplittableRandom(HashCommon.murmurHash3(HashCommon.murmurHash3(seed) + worker + 1));
    }
}
