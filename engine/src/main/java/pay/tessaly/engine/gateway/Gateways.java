package pay.tessaly.engine.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.base.FeatureLevel;
import pay.tessaly.engine.admission.GatewayBudget;
import pay.tessaly.engine.metrics.Meters;
import pay.tessaly.engine.metrics.Readings;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.PaymentAttempts;
import pay.tessaly.money.saga.GatewayCall;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;

/** All the gateways, as one reactor sees them. They share nothing: each has its own queue, limit, timeouts and health. */
public final class Gateways {
    private final Supplier<GatewayRoster> roster;
    private final IntFunction<GatewayScheduler> maker;
    private final Meters meters;
    private final LongPredicate mayHaveLostSince;
    private final @Nullable BiPredicate<Long, String> canCapture;
    private final @Nullable Supplier<GatewayAccounts> accounts;
    private final List<GatewayScheduler> made = new ArrayList<>();

    /**
     * @param accounts null for a simulated node that reads no profiles
     * @param maker is asked once for each place
     * @param mayHaveLostSince whether a restore may have lost something that happened after this time of day
     * @param canCapture whether the node's connector takes a capture of this amount and currency, or null if it has none
     */
    public Gateways(
            Supplier<GatewayRoster> roster,
            @Nullable Supplier<GatewayAccounts> accounts,
            IntFunction<GatewayScheduler> maker,
            LongPredicate mayHaveLostSince,
            @Nullable BiPredicate<Long, String> canCapture,
            Meters meters) {
        this.canCapture = canCapture;
        this.accounts = accounts;
        this.roster = roster;
        this.maker = maker;
        this.mayHaveLostSince = mayHaveLostSince;
        this.meters = meters;
        meters.watch(this::measure);
    }

    /** A cluster with one gateway has no label for it. */
    private void measure(Readings readings) {
        GatewayRoster now = roster();
        now.all()
                .forEach(entry ->
                        at(entry.place()).measure(readings, now.count() == 1 ? "" : entry.name(), entry.isRetired()));
    }

    public GatewayRoster roster() {
        return roster.get();
    }

    /** See {@link GatewayAccounts#mayHaveGoneElsewhere}. */
    boolean mayHaveGoneElsewhere(int place, long sinceMs) {
        return accounts != null && accounts.get().mayHaveGoneElsewhere(place, sinceMs);
    }

    public boolean allowsOneCaptureOnly(int place) {
        return accounts != null && accounts.get().allowsOneCaptureOnly(place);
    }

    /** If not, no checkout need be read for {@link #canCapture}. */
    public boolean limitsCaptures() {
        return canCapture != null;
    }

    public boolean canCapture(long amount, String currency) {
        return canCapture == null || canCapture.test(amount, currency);
    }

    /**
     * Whether a shard can fix the plan of steps for an order at this gateway. With a guess, an order of several legs could be charged
     * for one and then undone. The gateways of a cluster that is still being upgraded have all taken a capture for each leg.
     */
    public boolean canPlanAt(int place, FeatureLevel level) {
        return level.atLeast(FeatureLevel.V0_7)
                ? accounts == null || accounts.get().at(place) != null
                : !allowsOneCaptureOnly(place);
    }

    public Meters meters() {
        return meters;
    }

    /** The calls of a gateway that this node has yet to hear of go unanswered until it has. */
    public GatewayScheduler at(int place) {
        while (made.size() <= place) {
            made.add(maker.apply(made.size()));
        }
        return made.get(place);
    }

    /** By place. */
    public List<GatewayBudget> budgets() {
        return IntStream.range(0, roster().count())
                .mapToObj(place -> at(place).budget())
                .toList();
    }

    /** @param owner the checkout, or a payout's seller */
    public GatewayScheduler of(GatewayNumber gateway, String owner) {
        return at(roster().placeOf(gateway, owner));
    }

    public GatewayScheduler of(GatewayCall call) {
        return of(call.gateway(), call.ref().owner());
    }

    public GatewayScheduler of(Checkout checkout) {
        return of(checkout.gateway(), checkout.key());
    }

    /** For each of the checkout's payment attempts, the places of the gateways that it has been at. */
    public List<GatewaySet> triedBy(Checkout checkout) {
        List<GatewaySet> byAttempt = new ArrayList<>();
        for (PaymentAttempts.Declined each : checkout.steps().declinedAttempts()) {
            byAttempt.add(
                    each.abandoned().with(of(each.gateway(), checkout.key()).place()));
        }
        byAttempt.add(checkout.abandoned().with(of(checkout).place()));
        return byAttempt;
    }

    /** Whether the call's gateway is still bound to remember a key that a lost cluster has used. */
    boolean mayKeepLostKeys(GatewayCall call) {
        return mayHaveLostSince.test(call.sinceMs() - of(call).keyTtlMs());
    }

    public boolean anyMayForgetKeyOf(long sinceWallMs) {
        return IntStream.range(0, roster().count()).anyMatch(place -> at(place).mayForgetKeyOf(sinceWallMs));
    }

    /** Only what all of them promise. For what a restore has lost, which may be at any. */
    public GatewayProfile weakestProfile() {
        return IntStream.range(0, roster().count())
                .mapToObj(place -> at(place).gateway().profile())
                .reduce(GatewayProfile::and)
                .orElseThrow();
    }
}
