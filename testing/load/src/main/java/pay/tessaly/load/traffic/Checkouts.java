package pay.tessaly.load.traffic;

import static pay.tessaly.load.history.RunClock.NEVER;

import java.nio.charset.StandardCharsets;
import pay.tessaly.load.history.Answer;
import pay.tessaly.load.history.History;
import pay.tessaly.load.history.Sightings;
import pay.tessaly.load.history.Status;
import pay.tessaly.load.plan.Ids;
import pay.tessaly.load.plan.Plan;

/** A worker's checkouts on the wire. */
final class Checkouts implements Resources {
    private final History history;
    private final Plan plan;
    private final Completions completions;
    private final StringBuilder text = new StringBuilder();

    Checkouts(History history, Completions completions) {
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
        text.append("{\"shopper\":\"u-").append(shopper);
        text.append("\",\"currency\":\"").append(plan.currency(checkout));
        text.append("\",\"payment_method\":\"tok_u").append(shopper);
        text.append(plan.isManual(checkout) ? "\",\"capture\":\"manual\",\"legs\":[" : "\",\"legs\":[");
        int first = plan.firstLeg(checkout);
        for (int leg = first; leg < plan.endLeg(checkout); leg++) {
            text.append(leg == first ? "{\"seller\":\"" : ",{\"seller\":\"").append(Ids.seller(plan.seller(leg)));
            text.append("\",\"amount\":").append(plan.amount(leg) + (leg == first ? extra : 0));
            text.append(",\"fee\":").append(plan.fee(leg));
            text.append(",\"tax\":").append(plan.tax(leg)).append('}');
        }
        return text.append("]}").toString().getBytes(StandardCharsets.ISO_8859_1);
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
                && shown.shopper().equals("u-" + plan.shopper(checkout));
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
