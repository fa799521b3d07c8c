package pay.tessaly.load.traffic;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import pay.tessaly.load.history.Answer;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.RunClock;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.plan.Ids;
import pay.tessaly.load.plan.Plan;
import pay.tessaly.load.workload.Workload;

/** A worker's checkouts on the wire. */
final class Checkouts implements Resources {
    private static final List<String> METADATA_NAMES = List.of("order_number", "channel", "warehouse", "campaign");
    private static final String FIRST_METHOD = ",\"payment_methods\":[";

    private final History history;
    private final RunClock clock;
    private final Plan plan;
    private final Completions completions;
    private final StringBuilder text = new StringBuilder();

    Checkouts(History history, RunClock clock, Completions completions) {
        this.clock = clock;
        this.history = history;
        this.plan = history.plan();
        this.completions = completions;
    }

    @Override
    public Sightings sightings() {
        return history.checkouts();
    }

    @Override
    public String path(int checkout) {
        return "/v1/checkouts/" + plan.ids().of(checkout);
    }

    @Override
    public byte[] body(int checkout) {
        return body(checkout, 0);
    }

    /** The checkout with {@code extra} added to its first leg's amount. */
    byte[] body(int checkout, int extra) {
        int shopper = plan.shopper(checkout);
        text.setLength(0);
        text.append("{\"shopper\":\"").append(plan.ids().shopper(shopper));
        text.append("\",\"currency\":\"").append(plan.currency(checkout)).append('"');
        appendTokens(checkout, plan.ids().token(shopper));
        text.append(plan.isManual(checkout) ? ",\"capture\":\"manual\",\"legs\":[" : ",\"legs\":[");
        int first = plan.firstLeg(checkout);
        String payableAt = "";
        for (int leg = first; leg < plan.endLeg(checkout); leg++) {
            text.append(leg == first ? "{\"seller\":\"" : ",{\"seller\":\"").append(Ids.seller(plan.seller(leg)));
            text.append("\",\"amount\":").append(plan.amount(leg) + (leg == first ? extra : 0));
            text.append(",\"fee\":").append(plan.fee(leg));
            text.append(",\"tax\":").append(plan.tax(leg));
            if (plan.isDeferred(leg)) {
                payableAt = payableAt.isEmpty()
                        ? Instant.ofEpochMilli((clock.originEpochUs() + plan.payableUs(checkout)) / 1000)
                                .toString()
                        : payableAt;
                text.append(",\"payable_at\":\"").append(payableAt).append('"');
            }
            text.append('}');
        }
        text.append(']');
        appendMetadata(checkout, shopper);
        return text.append('}').toString().getBytes(StandardCharsets.ISO_8859_1);
    }

    private void appendTokens(int checkout, String token) {
        String before = FIRST_METHOD;
        for (Workload.PaymentMethod method : plan.workload().client().paymentMethods()) {
            if (plan.scheduledUs(checkout) >= method.fromS() * 1e6) {
                text.append(before).append("{\"gateway\":\"").append(method.gateway());
                text.append("\",\"token\":\"").append(token).append("\"}");
                before = ",";
            }
        }
        if (before.equals(FIRST_METHOD)) {
            text.append(",\"payment_method\":\"").append(token).append('"');
        } else {
            text.append(']');
        }
    }

    /** The first field names the order. Each of the others has one of a hundred values. */
    private void appendMetadata(int checkout, int shopper) {
        int fields = plan.workload().client().realism().metadataFields();
        for (int field = 0; field < fields; field++) {
            String name = field < METADATA_NAMES.size() ? METADATA_NAMES.get(field) : "field_" + field;
            text.append(field == 0 ? ",\"metadata\":{\"" : ",\"").append(name).append("\":\"");
            if (field == 0) {
                text.append("ORD-").append(plan.part().index()).append('-').append(checkout);
            } else {
                text.append(name).append('-').append(shopper / field % 100);
            }
            text.append(field == fields - 1 ? "\"}" : "\"");
        }
    }

    @Override
    public boolean matches(int checkout, Shown shown) {
        long digest = 0;
        for (int leg = plan.firstLeg(checkout); leg < plan.endLeg(checkout); leg++) {
            digest += Shown.legDigest(Ids.seller(plan.seller(leg)), plan.amount(leg), plan.fee(leg), plan.tax(leg));
        }
        Answer answer = shown.answer();
        return (answer.status() == Status.PENDING || Status.AUTHORIZED.leadsTo(answer.status()))
                && (!answer.status().isFinal() || answer.finishedUs() != NEVER)
                && digest == shown.legsDigest()
                && plan.ids().number(shown.id(), plan.checkouts()) == checkout
                && shown.currency().equals(plan.currency(checkout))
                && shown.shopper().equals(plan.ids().shopper(plan.shopper(checkout)));
    }

    @Override
    public long startedUs(int checkout) {
        return history.startedUs(checkout, sightings().firstSeenUs(checkout));
    }

    @Override
    public void finished(int checkout, Shown shown, long nowUs) {
        if (shown.answer().status() == Status.COMPLETED) {
            completions.add(checkout, nowUs);
        }
    }
}
