package pay.tessaly.engine.legacy;

import java.util.Iterator;
import java.util.function.Consumer;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.cluster.placement.Setting;
import pay.tessaly.cluster.statemachine.Reactor;
import pay.tessaly.engine.gateway.BindingCheck;
import pay.tessaly.engine.gateway.BindingCheck.Verdict;
import pay.tessaly.engine.gateway.GatewayEntry;
import pay.tessaly.engine.gateway.GatewayLinks;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.GatewaySettings;
import pay.tessaly.engine.gateway.HttpGateway;
import pay.tessaly.engine.gateway.HttpSettlements;
import pay.tessaly.engine.gateway.References;
import pay.tessaly.engine.gateway.Settlements;
import pay.tessaly.engine.json.Json;

/**
 * How releases before 0.7 knew a gateway. An upgraded or restored cluster binds an account only if it fits that record, or else a slip
 * during the upgrade would bind the wrong one for good, and open calls would move money again there.
 *
 * <p>The record is the id of the feed's first row, and the first reference in the feed, which no other account has. Without a reference,
 * the gateway must show the ledger's newest sale, or else an open hold. Where nothing had settled, only the address is on record.
 */
public final class RecordedIdentity {
    /** How many rows were searched for one with a reference. Fees and bank transfers have none. */
    private static final int FIRST_ROWS = 100;

    private static final String NO_REFERENCE = "none";

    private final Reactor reactor;
    private final Placement placement;
    private final GatewayEntry entry;
    private final HttpSettlements feed;
    private final Consumer<Verdict> then;
    private final String mark;
    private final String reference;

    private RecordedIdentity(Reactor reactor, GatewayEntry entry, HttpSettlements feed, Consumer<Verdict> then) {
        this.reactor = reactor;
        this.entry = entry;
        this.feed = feed;
        this.then = then;
        placement = reactor.view().newest();
        mark = recorded("gateway-mark/");
        reference = recorded("gateway-first-reference/");
    }

    /** The {@link BindingCheck} of every node. */
    public static void compare(
            Reactor reactor, GatewayLinks links, GatewayEntry entry, String account, Consumer<Verdict> then) {
        HttpGateway.Endpoint client = links.to(entry, account, reactor);
        var feed = new HttpSettlements(client, links.flags().key(), reactor.loop()::schedule);
        new RecordedIdentity(reactor, entry, feed, verdict -> {
                    client.close();
                    then.accept(verdict);
                })
                .start(GatewaySettings.addressOf(links.urlOf(entry)));
    }

    /** Empty if the earlier release noted none. */
    private String recorded(String prefix) {
        return Setting.text(prefix + entry.place()).findIn(placement).orElse("");
    }

    private void start(String address) {
        String answeredAt = recorded("gateway-answered-at/");
        if (!mark.isEmpty()) {
            feed.read(0, FIRST_ROWS, this::compareRows, _ -> then.accept(Verdict.UNKNOWN));
        } else if (answeredAt.isEmpty()) {
            // The gateway has never answered an earlier release, so nothing was sent to it.
            then.accept(Verdict.FITS);
        } else if (entry.url().isEmpty() && !GatewaySettings.isSame(answeredAt, address)) {
            differs(
                    "isn't where the gateway answered an earlier release, and nothing has settled that could show it is the same"
                            + " account; have it answer at " + answeredAt + " until its account is bound");
        } else {
            requireBookedOperation();
        }
    }

    private void compareRows(Iterator<Settlements.Row> rows) {
        boolean hasReference = !reference.isEmpty() && !reference.equals(NO_REFERENCE);
        boolean isSame;
        try {
            Settlements.Row first = rows.hasNext() ? rows.next() : null;
            isSame = first != null
                    && first.mark().equals(mark)
                    && (!hasReference || firstReference(first, rows).equals(reference));
        } catch (Settlements.Unfinished | MalformedException _) {
            then.accept(Verdict.UNKNOWN);
            return;
        }
        if (!isSame) {
            differs(
                    "has another settlement feed than the cluster's gateway, and could move money twice; check its address and key");
        } else if (hasReference) {
            then.accept(Verdict.FITS);
        } else {
            requireBookedOperation();
        }
    }

    private static String firstReference(Settlements.Row first, Iterator<Settlements.Row> rest) {
        Settlements.Row row = first;
        while (row.reference().isEmpty() && rest.hasNext()) {
            row = rest.next();
        }
        return row.seq() + " " + row.reference();
    }

    private void requireBookedOperation() {
        Runnable failed = () -> then.accept(Verdict.UNKNOWN);
        Runnable byHold = () -> BookedHolds.find(
                reactor,
                entry.place(),
                hold -> hold.ifPresentOrElse(this::requireShown, () -> then.accept(Verdict.UNPROVED)),
                failed);
        new JournalCaptures(reactor, GatewayRoster.of(placement).founded())
                .find(entry.place(), sale -> sale.ifPresentOrElse(this::requireShown, byHold), failed);
    }

    private void requireShown(BookedOperation own) {
        String expected = new References(placement.clusterName()).reference(own.ref());
        feed.readReference(
                own.id(),
                shown -> {
                    if (shown.equals(expected)) {
                        then.accept(Verdict.FITS);
                    } else {
                        differs(
                                ("doesn't show the %s %s of checkout %s, so it may be another account, and could move money twice;"
                                                + " check its address and key")
                                        .formatted(
                                                Json.name(own.ref().kind()),
                                                own.id(),
                                                own.ref().owner()));
                    }
                },
                () -> then.accept(Verdict.UNKNOWN));
    }

    private void differs(String why) {
        then.accept(new Verdict(BindingCheck.Fit.DIFFERS, why));
    }
}
