package pay.tessaly.load.workload;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import pay.tessaly.gatewaysimulator.model.Weather;
import pay.tessaly.load.workload.Pass.Measure;
import pay.tessaly.load.workload.Pass.Window;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Turns a workload file into a {@link Workload}, checking every field. */
final class WorkloadParser {
    private static final double MAX_SECONDS = 86_400;
    private static final double MAX_MILLIS = MAX_SECONDS * 1000;
    private static final double MAX_MULTIPLE = 100;

    private static final int MAX_SELLERS = 50_000_000;
    private static final int MAX_CURRENCIES = 127;
    private static final double PROMISED_FINAL_WITHIN_S = 60;
    private static final double SUM_TOLERANCE = 0.02;
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    private WorkloadParser() {}

    static Workload parse(byte[] json) {
        Fields file = new Fields(tree(json), "");
        if (file.has("why")) {
            file.text("why");
        }
        double durationS = file.number("duration_s", 0.001, MAX_SECONDS);
        SortedMap<Integer, Double> cartSizes = probabilities(file, "cart_sizes", WorkloadParser::cartSize);
        SortedMap<String, Double> currencies = probabilities(file, "currencies", WorkloadParser::currency);
        if (currencies.size() > MAX_CURRENCIES) {
            throw file.invalid("currencies", "may have at most " + MAX_CURRENCIES + " entries");
        }
        List<Workload.Arrival> arrivals = inTimeOrder(
                file,
                "arrival",
                point -> new Workload.Arrival(
                        point.number("at_s", 0, MAX_SECONDS), point.number("rate", 0, MAX_MULTIPLE)));
        if (arrivals.isEmpty()) {
            throw file.invalid("arrival", "needs at least one point");
        }
        Fields amount = file.object("amount");
        return new Workload(
                file.has("name") ? file.text("name") : "workload",
                file.has("seed") ? file.whole("seed", Long.MIN_VALUE, Long.MAX_VALUE) : 0,
                durationS,
                arrivals,
                cartSizes,
                sellers(file.object("sellers"), cartSizes.lastKey()),
                new Workload.Amount(
                        amount.number("median_minor", 1, 99_999_999),
                        amount.optional("sigma", 0, 100).orElse(0)),
                currencies,
                client(file.object("client")),
                inTimeOrder(file, "gateway", WorkloadParser::weather),
                inTimeOrder(file, "first_gateway", WorkloadParser::weather),
                file.optional("gateway_key_ttl_s", 0.001, 365 * MAX_SECONDS),
                file.list("node_faults").stream().map(WorkloadParser::nodeFault).toList(),
                pass(file.object("pass")),
                file.unread());
    }

    private static JsonNode tree(byte[] json) {
        try {
            return JSON.readTree(json);
        } catch (JacksonException e) {
            String where =
                    e.getLocation() == null ? "" : " at line " + e.getLocation().getLineNr();
            throw new InvalidWorkloadException("not valid JSON" + where + ": " + e.getOriginalMessage());
        }
    }

    private static <T> List<T> inTimeOrder(Fields file, String name, Function<Fields, T> reader) {
        List<T> items = new ArrayList<>();
        double previousS = 0;
        for (Fields item : file.list(name)) {
            double atS = item.optional("at_s", 0, MAX_SECONDS).orElse(0);
            if (atS < previousS) {
                throw item.invalid("at_s", "is earlier than that of the entry before it");
            }
            previousS = atS;
            items.add(reader.apply(item));
        }
        return List.copyOf(items);
    }

    private static <K> SortedMap<K, Double> probabilities(Fields file, String name, BiFunction<Fields, String, K> key) {
        Fields table = file.object(name);
        SortedMap<K, Double> weights = new TreeMap<>();
        for (String label : table.names()) {
            weights.merge(key.apply(table, label), table.share(label), Double::sum);
        }
        double sum = weights.values().stream().mapToDouble(Double::doubleValue).sum();
        if (Math.abs(sum - 1) > SUM_TOLERANCE) {
            throw file.invalid(name, "must hold probabilities that sum to 1, not " + (float) sum);
        }
        weights.values().removeIf(weight -> weight == 0);
        weights.replaceAll((_, weight) -> weight / sum);
        return weights;
    }

    private static int cartSize(Fields table, String label) {
        if (!label.matches("[1-9][0-9]?") || Integer.parseInt(label) > Workload.MAX_LEGS) {
            throw table.invalid(label, "is not a cart size from 1 to " + Workload.MAX_LEGS);
        }
        return Integer.parseInt(label);
    }

    private static String currency(Fields table, String label) {
        if (!label.matches("[A-Za-z]{3}")) {
            throw table.invalid(label, "is not a three-letter currency code");
        }
        return label.toUpperCase(Locale.ROOT);
    }

    private static Workload.Sellers sellers(Fields sellers, int largestCart) {
        int count = (int) sellers.whole("count", 1, MAX_SELLERS);
        if (count < largestCart) {
            throw sellers.invalid("count", "is too few for a cart of " + largestCart + " different sellers");
        }
        List<Workload.Hot> hot = new ArrayList<>();
        for (Fields spell : sellers.list("hot")) {
            double fromS = spell.number("from_s", 0, MAX_SECONDS);
            hot.add(new Workload.Hot(
                    fromS,
                    spell.number("to_s", fromS, MAX_SECONDS),
                    (int) spell.whole("sellers", 1, count),
                    spell.number("share", 0, 1)));
        }
        return new Workload.Sellers(count, sellers.optional("zipf_s", 0, 10).orElse(0), List.copyOf(hot));
    }

    private static Workload.Client client(Fields client) {
        String group = "concurrent_payouts_same_seller";
        return new Workload.Client(
                client.share("duplicate_submit"),
                client.share("conflicting_reuse"),
                client.optional("status_reads_per_checkout", 0, MAX_MULTIPLE).orElse(0),
                client.optional("balance_reads_per_checkout", 0, MAX_MULTIPLE).orElse(0),
                client.optional("payouts_per_checkout", 0, MAX_MULTIPLE).orElse(0),
                client.has(group) ? (int) Math.max(1, client.whole(group, 0, 1000)) : 1,
                client.optional("refunds_per_checkout", 0, MAX_MULTIPLE).orElse(0),
                manualCapture(client.object("manual_capture")),
                marketplace(client.object("marketplace")),
                Realism.read(client.object("realism")),
                client.list("payment_methods").stream()
                        .map(WorkloadParser::paymentMethod)
                        .toList());
    }

    private static Workload.PaymentMethod paymentMethod(Fields method) {
        return new Workload.PaymentMethod(
                method.text("gateway"),
                method.optional("from_s", 0, MAX_SECONDS).orElse(0));
    }

    private static Workload.Marketplace marketplace(Fields mix) {
        if (mix.share("dropped") + mix.share("left_open") > 1) {
            throw mix.invalid("dropped and left_open must not sum to more than 1");
        }
        return new Workload.Marketplace(
                mix.share("orders_per_checkout"),
                mix.optional("within_s", 0, MAX_SECONDS).orElse(0),
                mix.share("challenged"),
                mix.share("refunded_all"),
                mix.share("reduced"),
                mix.share("dropped"),
                mix.share("left_open"),
                mix.share("deferred"),
                mix.share("refunded"),
                mix.share("funded"),
                mix.share("shipping"),
                mix.share("goodwill"),
                mix.share("retried"),
                (int) mix.optional("risky_sellers", 0, 100).orElse(0));
    }

    private static Workload.ManualCapture manualCapture(Fields manual) {
        if (manual.share("canceled") + manual.share("left_open") > 1) {
            throw manual.invalid("canceled and left_open must not sum to more than 1");
        }
        return new Workload.ManualCapture(
                manual.share("share"),
                manual.optional("within_s", 0, MAX_SECONDS).orElse(0),
                manual.share("canceled"),
                manual.share("left_open"));
    }

    private static Weather weather(Fields entry) {
        Fields latency = entry.object("latency_ms");
        latency.optional("p50", 0, MAX_MILLIS);
        latency.optional("p99", 0, MAX_MILLIS);
        Weather.FIELDS.forEach(entry::has);
        try {
            return Weather.from(entry.known());
        } catch (IllegalArgumentException e) {
            throw entry.invalid(String.valueOf(e.getMessage()));
        }
    }

    private static NodeFault nodeFault(Fields fault) {
        return new NodeFault(
                fault.number("at_s", 0, MAX_SECONDS),
                fault.choice("kind", NodeFault.Kind.values()),
                fault.choice("who", NodeFault.Who.values()),
                fault.number("for_s", 0, MAX_SECONDS));
    }

    private static Pass pass(Fields pass) {
        pass.flag("audit_clean");
        return new Pass(
                pass.optional("heal_at_s", 0, MAX_SECONDS).orElse(0),
                pass.optional("final_within_s", 0, MAX_SECONDS).orElse(PROMISED_FINAL_WITHIN_S),
                pass.optional("max_unforced_compensation", 0, 1),
                pass.optional("max_gateway_throttled_share", 0, 1),
                pass.optional("max_at_later_gateway_s", 0, MAX_SECONDS),
                pass.list("windows").stream().map(WorkloadParser::window).toList());
    }

    private static Window window(Fields window) {
        double fromS = window.number("from_s", 0, MAX_SECONDS);
        double toS = window.number("to_s", 0, MAX_SECONDS);
        if (toS <= fromS) {
            throw window.invalid("to_s", "must be later than from_s");
        }
        Map<Measure, Double> limits = new EnumMap<>(Measure.class);
        for (Measure measure : Measure.values()) {
            window.optional(measure.field(), 0, MAX_MILLIS).ifPresent(limit -> limits.put(measure, limit));
        }
        return new Window(fromS, toS, limits);
    }
}
