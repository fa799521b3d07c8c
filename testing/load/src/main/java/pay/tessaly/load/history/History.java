package pay.tessaly.load.history;

import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.plan.MarketOrder;
import pay.tessaly.load.plan.Plan;
import pay.tessaly.load.trace.Traces;
import pay.tessaly.load.workload.Workload;

/** Everything that one part's clients sent and were told. */
public final class History {
    /** Checkouts followed with {@code ?wait=}: at least this share, and at a low rate this many a second. */
    private static final double MIN_FOLLOWED_SHARE = 0.01;

    private static final double MIN_FOLLOWED_PER_S = 200;

    /** Room for twice the mean number of payouts and refunds, plus this many groups. */
    private static final int SPARE_TRANSFER_GROUPS = 200;

    private final Plan plan;
    private final Traces traces;
    private final Findings findings = new Findings();
    private final double followedShare;
    private final Sightings checkouts;
    private final boolean[] accepted;
    private final boolean[] refused;
    private final WriteTimes writes;
    private final Releases releases;
    private final Sightings transfers;
    private final @Nullable Transfer[] requests;
    private final Transfer.@Nullable Returned[] returned;
    private final AtomicInteger transferCount = new AtomicInteger();
    private final Queue<BalanceRead> balanceReads = new ConcurrentLinkedQueue<>();

    private final Map<String, OrderHistory> marketOrders = new ConcurrentHashMap<>();
    private final Set<String> riskySellers = ConcurrentHashMap.newKeySet();

    public History(Plan plan) {
        this.plan = plan;
        traces = new Traces(plan.ids().uniqueToPart());
        Workload.Client client = plan.workload().client();
        // Refunds need enough completed checkouts to pick from even when nothing else reads a status.
        followedShare = Math.max(
                Math.max(MIN_FOLLOWED_SHARE, client.statusReadsPerCheckout() < 1 ? 2 * client.refundsPerCheckout() : 0),
                MIN_FOLLOWED_PER_S * plan.part().count() / plan.base());
        checkouts = new Sightings(
                plan.checkouts(), findings, number -> "checkout " + plan.ids().of(number));
        accepted = new boolean[plan.checkouts()];
        refused = new boolean[plan.checkouts()];
        writes = new WriteTimes(plan.workload().durationS());
        releases = new Releases(client.manualCapture().share() > 0 ? plan.checkouts() : 0);
        int capacity = (int) (2 * (client.payoutsPerCheckout() + client.refundsPerCheckout()) * plan.checkouts())
                + SPARE_TRANSFER_GROUPS * client.concurrentPayoutsSameSeller();
        requests = new Transfer[capacity];
        returned = new Transfer.Returned[capacity];
        transfers = new Sightings(capacity, findings, this::transferName);
    }

    private String transferName(int number) {
        return switch (transfer(number)) {
            case Transfer.Payout payout -> "payout " + plan.ids().of(number) + " of s-" + payout.seller();
            case Transfer.Refund refund ->
                "refund " + plan.ids().of(number) + " of checkout " + plan.ids().of(refund.checkout());
        };
    }

    public Plan plan() {
        return plan;
    }

    public Findings findings() {
        return findings;
    }

    public Sightings checkouts() {
        return checkouts;
    }

    public boolean isFollowed(int checkout) {
        return plan.isInSample(checkout, followedShare);
    }

    /** Every traced checkout is followed too. */
    public boolean isTraced(int checkout) {
        return plan.isInSample(checkout, MIN_FOLLOWED_SHARE) && !plan.isManual(checkout);
    }

    public Traces traces() {
        return traces;
    }

    /** The first submit or a retry of it was answered as saved. A duplicate's answer doesn't count. */
    public void accept(int checkout) {
        accepted[checkout] = true;
    }

    public boolean isAccepted(int checkout) {
        return accepted[checkout];
    }

    /** The first submit or a retry of it was answered 429 or 503. */
    public void refuse(int checkout) {
        refused[checkout] = true;
    }

    public boolean wasRefused(int checkout) {
        return refused[checkout];
    }

    public WriteTimes writes() {
        return writes;
    }

    public Releases releases() {
        return releases;
    }

    /**
     * From when a checkout's time to finish runs: {@code acceptedUs}, or for a hold its capture or cancel. It is
     * {@link RunClock#NEVER} for a hold that is authorized and had neither.
     */
    public long startedUs(int checkout, long acceptedUs) {
        if (!plan.isManual(checkout)) {
            return acceptedUs;
        }
        long releasedUs = releases.releasedUs(checkout);
        return releasedUs == RunClock.NEVER && checkouts.status(checkout) != Status.AUTHORIZED
                ? acceptedUs
                : Math.max(acceptedUs, releasedUs);
    }

    public Sightings transfers() {
        return transfers;
    }

    /** Numbers a new payout or refund. */
    public int add(Transfer transfer) {
        int number = transferCount.getAndIncrement();
        requests[number] = transfer;
        return number;
    }

    public int transferCount() {
        return transferCount.get();
    }

    public Transfer transfer(int number) {
        return Objects.requireNonNull(requests[number]);
    }

    public void showReturned(int refund, Transfer.Returned shown) {
        returned[refund] = shown;
    }

    /** The fee and tax that a succeeded refund's answer showed. */
    public Transfer.@Nullable Returned returned(int refund) {
        return returned[refund];
    }

    public OrderHistory add(MarketOrder order) {
        OrderHistory seen = new OrderHistory(order, findings);
        marketOrders.put(order.id(), seen);
        return seen;
    }

    /** By id. */
    public Map<String, OrderHistory> marketOrders() {
        return marketOrders;
    }

    /** Those whose stories were begun. */
    public Set<String> riskySellers() {
        return riskySellers;
    }

    public Collection<BalanceRead> balanceReads() {
        return balanceReads;
    }
}
