package pay.tessaly.load.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.SortedMap;
import java.util.stream.IntStream;
import pay.tessaly.gatewaysimulator.model.Weather;

/**
 * A parsed workload file. Times are seconds from the first arrival.
 *
 * @param firstGateway in place of {@code gateway} for the first of the gateways, unless it is empty
 * @param unknownFields the paths of fields that this runner doesn't know; any makes a run partial
 */
public record Workload(
        String name,
        long seed,
        double durationS,
        List<Arrival> arrivals,
        SortedMap<Integer, Double> cartSizes,
        Sellers sellers,
        Amount amount,
        SortedMap<String, Double> currencies,
        Client client,
        List<Weather> gateway,
        List<Weather> firstGateway,
        OptionalDouble gatewayKeyTtlS,
        List<NodeFault> nodeFaults,
        Pass pass,
        List<String> unknownFields) {

    public static final int MAX_LEGS = 50;

    public record Arrival(double atS, double rate) {}

    public record Sellers(int count, double zipfS, List<Hot> hot) {}

    public record Hot(double fromS, double toS, int sellers, double share) {}

    public record Amount(double medianMinor, double sigma) {}

    public record Client(
            double duplicateSubmit,
            double conflictingReuse,
            double statusReadsPerCheckout,
            double balanceReadsPerCheckout,
            double payoutsPerCheckout,
            int concurrentPayoutsSameSeller,
            double refundsPerCheckout,
            ManualCapture manualCapture,
            Marketplace marketplace,
            Realism realism,
            List<PaymentMethod> paymentMethods) {
        Client behindBalancer() {
            return new Client(
                    duplicateSubmit,
                    conflictingReuse,
                    statusReadsPerCheckout,
                    balanceReadsPerCheckout,
                    payoutsPerCheckout,
                    concurrentPayoutsSameSeller,
                    refundsPerCheckout,
                    manualCapture,
                    marketplace,
                    realism.behindBalancer(),
                    paymentMethods);
        }
    }

    /** The checkouts that arrive from {@code fromS} on carry a token for this gateway. */
    public record PaymentMethod(String gateway, double fromS) {}

    /**
     * @param share of all checkouts
     * @param withinS a hold is captured or canceled at a uniform time up to this long after it is accepted
     * @param canceled the share of holds that are canceled, as {@code leftOpen} is of those that get neither call
     */
    public record ManualCapture(double share, double withinS, double canceled, double leftOpen) {}

    /**
     * Orders whose legs end one by one, on top of the checkouts.
     *
     * @param withinS each step of an order comes at a uniform time up to this long after the one before
     * @param challenged the share of orders that meet 3-D Secure, as {@code refundedAll} is of those that are sent back
     * @param reduced a share of the legs, as the rest are
     * @param shipping the share of orders with a platform leg
     * @param goodwill the share of refunds of which the platform bears half
     * @param retried the share of orders whose first card is declined, and whose shopper then tries another from two tabs
     * @param riskySellers how many sellers of each part get a reserve, an approved fine and a debt
     */
    public record Marketplace(
            double ordersPerCheckout,
            double withinS,
            double challenged,
            double refundedAll,
            double reduced,
            double dropped,
            double leftOpen,
            double deferred,
            double refunded,
            double funded,
            double shipping,
            double goodwill,
            double retried,
            int riskySellers) {}

    /** Reads a file, or throws {@link InvalidWorkloadException} naming the file and the field. */
    public static Workload read(Path file) {
        try {
            return WorkloadParser.parse(Files.readAllBytes(file));
        } catch (NoSuchFileException e) {
            throw new InvalidWorkloadException(file + ": no such file");
        } catch (IOException | InvalidWorkloadException e) {
            throw new InvalidWorkloadException(file + ": " + e.getMessage());
        }
    }

    public static Workload parse(byte[] json) {
        return WorkloadParser.parse(json);
    }

    public Workload withSeed(long newSeed) {
        return with(newSeed, durationS, arrivals, client, pass);
    }

    /** Its clients call any node, which forwards the call. */
    public Workload behindBalancer() {
        return with(seed, durationS, arrivals, client.behindBalancer(), pass);
    }

    /** The same clients and gateway, at other rates and under other limits. */
    public Workload withArrivals(double newDurationS, List<Arrival> newArrivals, Pass newPass) {
        return with(seed, newDurationS, newArrivals, client, newPass);
    }

    private Workload with(
            long newSeed, double newDurationS, List<Arrival> newArrivals, Client newClient, Pass newPass) {
        return new Workload(
                name,
                newSeed,
                newDurationS,
                newArrivals,
                cartSizes,
                sellers,
                amount,
                currencies,
                newClient,
                gateway,
                firstGateway,
                gatewayKeyTtlS,
                nodeFaults,
                newPass,
                unknownFields);
    }

    /** The arrival rate as a multiple of base: linear between points, and level beyond the first and last. */
    public double rateAt(double timeS) {
        Arrival before = arrivals.getFirst();
        for (Arrival next : arrivals) {
            if (timeS < next.atS()) {
                double span = next.atS() - before.atS();
                return span == 0
                        ? next.rate()
                        : before.rate() + (next.rate() - before.rate()) * (timeS - before.atS()) / span;
            }
            before = next;
        }
        return before.rate();
    }

    public double peakRate() {
        return arrivals.stream().mapToDouble(Arrival::rate).max().orElseThrow();
    }

    /** The mean number of checkouts in a run with a base of 1. */
    public double checkoutsPerBase() {
        return checkoutsPerBase(0, durationS);
    }

    public double checkoutsPerBase(double fromS, double toS) {
        int steps = 10_000;
        return IntStream.range(0, steps)
                        .mapToDouble(step -> rateAt(fromS + (step + 0.5) * (toS - fromS) / steps))
                        .sum()
                * (toS - fromS)
                / steps;
    }

    public double meanCartSize() {
        return cartSizes.entrySet().stream()
                .mapToDouble(size -> size.getKey() * size.getValue())
                .sum();
    }

    /** What a report's headline figures cover: the first window that limits the rate completed, or else the whole run. */
    public Pass.Window headline() {
        return pass.windows().stream()
                .filter(window -> window.limits().containsKey(Pass.Measure.MIN_COMPLETED_X))
                .findFirst()
                .orElse(new Pass.Window(0, durationS, Map.of()));
    }

    public long durationUs() {
        return (long) (durationS * 1e6);
    }
}
