package pay.tessaly.load.plan;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import pay.tessaly.load.workload.Workload;

/**
 * Every checkout that one part of a run will send. Checkouts and legs are numbered from 0. Each worker (a client thread)
 * has a run of consecutive checkouts in time order, so workers write to different stretches of every table.
 */
public final class Plan {
    private static final int SHOPPERS = 40_000_000;
    private static final int TOP_BITS_SHIFT = 11;

    private final Workload workload;
    private final double base;
    private final Part part;
    private final Ids ids;
    private final long seed;
    private final List<String> currencies;
    private final int[] firstOfWorker;
    private final long[] scheduledUs;
    private final int[] firstLeg;
    private final byte[] currency;
    private final int[] seller;
    private final int[] amount;

    private enum Draw {
        ARRIVALS,
        SIZE,
        CART,
        SHOPPER,
        SAMPLE,
        CLIENT,
        CAPTURE,
        MARKET,
        MARKET_ORDER,
        DEFERRAL
    }

    public Plan(Workload workload, double base, Part part, int workers, long runMs) {
        this.workload = workload;
        this.base = base;
        this.part = part;
        ids = new Ids(runMs, part, workload.client().realism().uuids());
        seed = HashCommon.murmurHash3(HashCommon.murmurHash3(workload.seed()) + part.index() + 1);
        currencies = List.copyOf(workload.currencies().keySet());

        List<LongArrayList> arrivals = IntStream.range(0, workers)
                .parallel()
                .mapToObj(worker -> drawArrivals(worker, base / part.count() / workers))
                .toList();
        firstOfWorker = new int[workers + 1];
        scheduledUs = new long[arrivals.stream().mapToInt(LongArrayList::size).sum()];
        for (int worker = 0; worker < workers; worker++) {
            LongArrayList times = arrivals.get(worker);
            times.getElements(0, scheduledUs, firstOfWorker[worker], times.size());
            firstOfWorker[worker + 1] = firstOfWorker[worker] + times.size();
        }

        firstLeg = drawSizes();
        currency = new byte[checkouts()];
        seller = new int[legs()];
        amount = new int[legs()];
        drawCarts();
    }

    private long hash(Draw draw, int number) {
        return HashCommon.murmurHash3(seed + ((long) draw.ordinal() << Integer.SIZE) + number);
    }

    /** A Poisson process at the peak rate, thinned to the rate of each moment. */
    private LongArrayList drawArrivals(int worker, double workerBase) {
        SplittableRandom random = new SplittableRandom(hash(Draw.ARRIVALS, worker));
        LongArrayList times = new LongArrayList();
        double peak = workload.peakRate();
        double meanGapS = 1 / (peak * workerBase);
        for (double timeS = random.nextExponential() * meanGapS;
                timeS < workload.durationS();
                timeS += random.nextExponential() * meanGapS) {
            if (random.nextDouble() * peak < workload.rateAt(timeS)) {
                times.add((long) (timeS * 1e6));
            }
        }
        return times;
    }

    private int[] drawSizes() {
        List<Integer> sizes = List.copyOf(workload.cartSizes().keySet());
        Weighted weights = Weighted.of(workload.cartSizes().values());
        SplittableRandom random = new SplittableRandom(hash(Draw.SIZE, 0));
        int[] first = new int[checkouts() + 1];
        for (int checkout = 0; checkout < checkouts(); checkout++) {
            first[checkout + 1] = Math.addExact(first[checkout], sizes.get(weights.draw(random, 0)));
        }
        return first;
    }

    private void drawCarts() {
        Carts carts = new Carts(workload);
        Weighted weights = Weighted.of(workload.currencies().values());
        IntStream.range(0, checkouts()).parallel().forEach(checkout -> {
            SplittableRandom random = new SplittableRandom(hash(Draw.CART, checkout));
            currency[checkout] = (byte) weights.draw(random, 0);
            carts.drawSellers(random, scheduledUs[checkout] / 1e6, seller, firstLeg(checkout), endLeg(checkout));
            for (int leg = firstLeg(checkout); leg < endLeg(checkout); leg++) {
                amount[leg] = carts.drawAmount(random);
            }
        });
    }

    public Workload workload() {
        return workload;
    }

    /** The base rate of all parts together. */
    public double base() {
        return base;
    }

    public Part part() {
        return part;
    }

    public Ids ids() {
        return ids;
    }

    public int workers() {
        return firstOfWorker.length - 1;
    }

    /** The worker's first checkout. The next worker's first, or that of worker {@link #workers}, ends its run. */
    public int firstOfWorker(int worker) {
        return firstOfWorker[worker];
    }

    /** For the choices that a worker makes as it runs. */
    public SplittableRandom clientRandom(int worker) {
        return new SplittableRandom(hash(Draw.CLIENT, worker));
    }

    public int checkouts() {
        return scheduledUs.length;
    }

    public int legs() {
        return firstLeg[checkouts()];
    }

    public long scheduledUs(int checkout) {
        return scheduledUs[checkout];
    }

    public boolean isInSample(int checkout, double share) {
        return uniform(Draw.SAMPLE, checkout) < share;
    }

    private double uniform(Draw draw, int checkout) {
        return (hash(draw, checkout) >>> TOP_BITS_SHIFT) * 0x1.0p-53;
    }

    public Capture capture(int checkout) {
        Workload.ManualCapture manual = workload.client().manualCapture();
        double draw = uniform(Draw.CAPTURE, checkout);
        if (draw >= manual.share()) {
            return Capture.AUTOMATIC;
        }
        if (draw < manual.share() * manual.leftOpen()) {
            return Capture.LEFT_OPEN;
        }
        return draw < manual.share() * (manual.leftOpen() + manual.canceled()) ? Capture.CANCELED : Capture.SHIPPED;
    }

    /** The marketplace order that is placed together with this checkout, if there is one. */
    public @Nullable MarketOrder marketOrder(int checkout) {
        return uniform(Draw.MARKET, checkout) < workload.client().marketplace().ordersPerCheckout()
                ? MarketOrder.draw(this, checkout, new SplittableRandom(hash(Draw.MARKET_ORDER, checkout)))
                : null;
    }

    public boolean isDeferred(int leg) {
        return uniform(Draw.DEFERRAL, leg) < workload.client().realism().deferred();
    }

    /** When the checkout's deferred legs become payable. It is a whole number of milliseconds. */
    public long payableUs(int checkout) {
        return (scheduledUs(checkout) / 1000
                        + (long) (workload.client().realism().deferredForS() * 1000))
                * 1000;
    }

    public boolean isManual(int checkout) {
        return capture(checkout) != Capture.AUTOMATIC;
    }

    public int shopper(int checkout) {
        return Math.floorMod(hash(Draw.SHOPPER, checkout), SHOPPERS);
    }

    public String currency(int checkout) {
        return currencies.get(currency[checkout]);
    }

    public int firstLeg(int checkout) {
        return firstLeg[checkout];
    }

    /** One past the checkout's last leg. */
    public int endLeg(int checkout) {
        return firstLeg[checkout + 1];
    }

    /** The checkout's leg for this seller id, or -1. */
    public int legOf(int checkout, String sellerId) {
        int wanted = Ids.sellerNumber(sellerId);
        for (int leg = firstLeg(checkout); leg < endLeg(checkout); leg++) {
            if (seller[leg] == wanted) {
                return leg;
            }
        }
        return -1;
    }

    public long total(int checkout) {
        long total = 0;
        for (int leg = firstLeg(checkout); leg < endLeg(checkout); leg++) {
            total += amount[leg];
        }
        return total;
    }

    public int seller(int leg) {
        return seller[leg];
    }

    public long amount(int leg) {
        return amount[leg];
    }

    public long fee(int leg) {
        return amount(leg) / 10;
    }

    public long tax(int leg) {
        return amount(leg) * 8 / 100;
    }
}
