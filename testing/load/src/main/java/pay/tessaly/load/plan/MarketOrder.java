package pay.tessaly.load.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import pay.tessaly.load.workload.Workload;

/**
 * A manual checkout whose legs end one by one, and all that its client will do about it. It has the cart and the time of
 * one of the plan's checkouts, so its sellers are those whose balances are read and paid out.
 *
 * @param refundsAll once it has completed, all that remains of it is refunded
 * @param isRetried its first card is declined. The challenge is that of the second, whose decline makes the client cancel
 */
public record MarketOrder(
        String id, String currency, Challenge challenge, boolean refundsAll, List<Leg> legs, boolean isRetried) {
    /** Of the shoppers who meet 3-D Secure, this share fails it, and as many leave. */
    private static final double UNLUCKY_SHOPPERS = 0.1;

    /** In a seller's place, the name of the platform's own leg. */
    public static final String SHIPPING = "shipping";

    private static final long SHIPPING_PRICE = 599;

    public MarketOrder(String id, String currency, Challenge challenge, boolean refundsAll, List<Leg> legs) {
        this(id, currency, challenge, refundsAll, legs, false);
    }

    public enum Challenge {
        NONE,
        PASSED,
        FAILED,
        ABANDONED
    }

    public enum Fate {
        SHIPPED,
        DROPPED,
        LEFT_OPEN
    }

    public enum Payable {
        AT_ONCE,
        AT_A_TIME,
        ON_DELIVERY,
        /** It waits for a release that never comes. */
        NEVER
    }

    /**
     * @param captured what a shipped leg is captured for
     * @param refund what is refunded once it is captured, or 0
     * @param payableUs when a leg that is payable at a time becomes so
     * @param funded what its {@link #source} pays of its amount
     * @param goodwill what the platform bears of its refund
     */
    public record Leg(
            String seller,
            long amount,
            long fee,
            long tax,
            Fate fate,
            long captured,
            long refund,
            Payable payable,
            long payableUs,
            long funded,
            long goodwill) {
        public String source() {
            return funded == amount ? "gift-cards" : "spring-sale";
        }
    }

    static MarketOrder draw(Plan plan, int checkout, RandomGenerator random) {
        Workload.Marketplace mix = plan.workload().client().marketplace();
        double luck = random.nextDouble();
        List<Leg> legs = new ArrayList<>();
        for (int leg = plan.firstLeg(checkout); leg < plan.endLeg(checkout); leg++) {
            legs.add(drawLeg(plan, leg, plan.scheduledUs(checkout), random));
        }
        if (random.nextDouble() < mix.shipping() && legs.size() < Workload.MAX_LEGS) {
            long refund = random.nextDouble() < mix.refunded() ? 1 + random.nextLong(SHIPPING_PRICE) : 0;
            legs.add(new Leg(
                    SHIPPING,
                    SHIPPING_PRICE,
                    0,
                    SHIPPING_PRICE / 12,
                    Fate.SHIPPED,
                    SHIPPING_PRICE,
                    refund,
                    Payable.AT_ONCE,
                    0,
                    drawFunded(mix, SHIPPING_PRICE, random),
                    0));
        }
        Challenge challenge =
                random.nextDouble() >= mix.challenged() || legs.stream().allMatch(leg -> leg.funded == leg.amount)
                        ? Challenge.NONE
                        : luck < UNLUCKY_SHOPPERS
                                ? Challenge.FAILED
                                : luck < 2 * UNLUCKY_SHOPPERS ? Challenge.ABANDONED : Challenge.PASSED;
        return new MarketOrder(
                plan.ids().ofMarketOrder(checkout),
                plan.currency(checkout),
                challenge,
                random.nextDouble() < mix.refundedAll(),
                legs,
                random.nextDouble() < mix.retried() && legs.stream().anyMatch(leg -> leg.funded < leg.amount));
    }

    /** A gift card pays a third of the funded legs whole, and a coupon up to half of the others. */
    private static long drawFunded(Workload.Marketplace mix, long amount, RandomGenerator random) {
        if (random.nextDouble() >= mix.funded()) {
            return 0;
        }
        return random.nextInt(3) == 0 ? amount : random.nextLong(amount / 2 + 1);
    }

    private static Leg drawLeg(Plan plan, int leg, long scheduledUs, RandomGenerator random) {
        Workload.Marketplace mix = plan.workload().client().marketplace();
        double draw = random.nextDouble();
        Fate fate = draw < mix.dropped()
                ? Fate.DROPPED
                : draw < mix.dropped() + mix.leftOpen() ? Fate.LEFT_OPEN : Fate.SHIPPED;
        long amount = plan.amount(leg);
        long captured = random.nextDouble() < mix.reduced() ? 1 + random.nextLong(amount) : amount;
        long refund = random.nextDouble() < mix.refunded() ? 1 + random.nextLong(captured) : 0;
        return new Leg(
                Ids.seller(plan.seller(leg)),
                amount,
                plan.fee(leg),
                plan.tax(leg),
                fate,
                captured,
                refund,
                random.nextDouble() < mix.deferred()
                        ? Payable.values()[random.nextInt(1, Payable.values().length)]
                        : Payable.AT_ONCE,
                scheduledUs + (long) (random.nextDouble() * 2e6 * mix.withinS()),
                drawFunded(mix, amount, random),
                random.nextDouble() < mix.goodwill() ? refund / 2 : 0);
    }

    public MarketOrder dropping(int number) {
        List<Leg> changed = new ArrayList<>(legs);
        Leg leg = legs.get(number);
        changed.set(
                number,
                new Leg(
                        leg.seller,
                        leg.amount,
                        leg.fee,
                        leg.tax,
                        Fate.DROPPED,
                        leg.captured,
                        leg.refund,
                        leg.payable,
                        leg.payableUs,
                        leg.funded,
                        leg.goodwill));
        return new MarketOrder(id, currency, challenge, refundsAll, changed, isRetried);
    }

    /** What the card pays. */
    public long total() {
        return legs.stream().mapToLong(leg -> leg.amount - leg.funded).sum();
    }

    public String path() {
        return "/v1/checkouts/" + id;
    }
}
