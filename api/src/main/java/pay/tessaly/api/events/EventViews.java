package pay.tessaly.api.events;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.function.BiConsumer;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.LegView;
import pay.tessaly.api.Scope;
import pay.tessaly.api.Views;
import pay.tessaly.api.access.ApprovalRoutes;
import pay.tessaly.api.finance.AuditFeed;
import pay.tessaly.api.finance.DebtRoutes;
import pay.tessaly.api.finance.HoldRoutes;
import pay.tessaly.api.finance.PendingRoutes;
import pay.tessaly.api.finance.RunRoutes;
import pay.tessaly.api.finance.SettingsRoutes;
import pay.tessaly.api.reconcile.BreakRoutes;
import pay.tessaly.api.reconcile.LateFactRoute;
import pay.tessaly.backoffice.events.Event;
import pay.tessaly.backoffice.events.EventTypes;
import pay.tessaly.base.Decoder;
import pay.tessaly.base.MalformedException;
import pay.tessaly.cluster.placement.Placement;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.secret.Seal;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.approval.Approval;
import pay.tessaly.money.checkout.Challenges;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.EndedLeg;
import pay.tessaly.money.checkout.Refund;
import pay.tessaly.money.finance.DebtSettlement;
import pay.tessaly.money.finance.Finance;
import pay.tessaly.money.finance.Hold;
import pay.tessaly.money.finance.Run;
import pay.tessaly.money.finance.SellerSettings;
import pay.tessaly.money.journal.EntryKind;
import pay.tessaly.money.journal.PlacedEntry;
import pay.tessaly.money.payout.Payout;
import pay.tessaly.money.pending.Funds;
import pay.tessaly.money.reconcile.Break;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.saga.Act;
import pay.tessaly.money.saga.Stored;
import pay.tessaly.money.saga.TimeSeries;

/** Events, as the feed and the webhooks show them. */
public final class EventViews {
    /** A payout that comes back in parts has an event for each. */
    private static final int FIRST_RETURN_VERSION = 3;

    private EventViews() {}

    static Event.View forScope(Scope scope, Event event, Placement placement, Seal seal) {
        GatewayRoster roster = GatewayRoster.of(placement);
        return view(
                event,
                placement,
                scope == Scope.EXPORT
                        ? (checkout, json) -> Views.checkoutWithoutToken(checkout, roster, json)
                        : (checkout, json) -> Views.checkout(checkout, roster, seal, json));
    }

    /** For an event of a checkout shard. */
    static long timeOf(Event event) {
        return view(event, GatewayRoster.in(Map.of()), (_, _) -> {}).atMs();
    }

    /** A webhook's receiver has shown no key, and a payment token can be charged again. */
    public static Event.View forWebhook(Event event, Placement placement, Seal seal) {
        GatewayRoster roster = GatewayRoster.of(placement);
        return view(event, placement, (checkout, json) -> Views.checkoutForWebhook(checkout, roster, seal, json));
    }

    private static Event.View view(Event event, Placement placement, BiConsumer<Checkout, JsonBuffer> showCheckout) {
        GatewayRoster roster = GatewayRoster.of(placement);
        if (event.kind() == Stored.SELLER_SETTINGS) {
            SellerSettings settings = SellerSettings.read(new Decoder(event.value()));
            // A restored shard uses the lost versions again.
            String subject = event.key() + ' ' + settings.version() + ' ' + settings.setAtMs();
            return new Event.View(
                    EventTypes.SETTINGS_CHANGED,
                    subject,
                    settings.setAtMs(),
                    json -> SettingsRoutes.show(settings, json));
        }
        if (event.kind() == Stored.DEBT_SETTLEMENT) {
            DebtSettlement settled = DebtSettlement.read(new Decoder(event.value()));
            return new Event.View(
                    settled.placed().entry().kind() == EntryKind.DEBT_REPAID
                            ? EventTypes.DEBT_REPAID
                            : EventTypes.DEBT_WRITTEN_OFF,
                    event.key(),
                    settled.placed().posted().postedAtMs(),
                    json -> DebtRoutes.show(settled, placement, json));
        }
        if (event.kind() != Stored.FILED) {
            return view(event, roster, showCheckout);
        }
        if (Finance.isHoldEvent(event.key())) {
            Hold hold = Hold.read(new Decoder(event.value()));
            Hold.Release release = hold.release();
            return new Event.View(
                    release == null ? EventTypes.HOLD_PLACED : EventTypes.HOLD_RELEASED,
                    event.key(),
                    release == null ? hold.createdAtMs() : release.atMs(),
                    json -> HoldRoutes.show(hold, json));
        }
        if (Finance.isFinishedRun(event.key())) {
            Run run = Run.read(new Decoder(event.value()));
            return new Event.View(
                    EventTypes.RUN_FINISHED,
                    event.key(),
                    run.finishedAtMs(),
                    json -> RunRoutes.show(roster, run, json));
        }
        PlacedEntry placed = PlacedEntry.read(new Decoder(event.value()));
        int ledgerShard =
                placement.owner(ShardKinds.LEDGER, placed.entry().seller()).index();
        return new Event.View(
                EventTypes.ADJUSTED,
                event.key(),
                placed.posted().postedAtMs(),
                json -> Views.entry(ledgerShard, placed.position(), placed.posted(), roster, json));
    }

    private static Event.View view(Event event, GatewayRoster roster, BiConsumer<Checkout, JsonBuffer> showCheckout) {
        Decoder in = new Decoder(event.value());
        String key = event.key();
        return switch (event.kind()) {
            case Stored.CHECKOUT, Stored.NEW_HOLD -> {
                Checkout checkout = Checkout.read(key, in);
                yield new Event.View(
                        checkout.isFinal() ? "checkout." + Json.name(checkout.phase()) : EventTypes.AUTHORIZED,
                        key,
                        checkout.changedAtMs(),
                        json -> showCheckout.accept(checkout, json));
            }
            case Stored.ENDED_LEG -> {
                EndedLeg ended = EndedLeg.read(key, in);
                yield new Event.View(
                        "leg." + LegView.status(ended.checkout(), ended.leg()),
                        key,
                        requireNonNull(ended.checkout().perLeg()).endedAtMs(ended.leg()),
                        json -> showCheckout.accept(ended.checkout(), FundingJson.party(ended.seller(), json)));
            }
            case Stored.CHALLENGE_STEP -> {
                Checkout checkout = Checkout.read(Challenges.checkoutOf(key), in);
                yield new Event.View(
                        "checkout." + Challenges.stepOf(key),
                        Challenges.subjectOf(key),
                        checkout.changedAtMs(),
                        json -> showCheckout.accept(checkout, json));
            }
            case Stored.REFUND -> {
                Refund refund = Refund.read(key, in);
                yield new Event.View(
                        refund.phase() == Refund.Phase.SUCCEEDED ? "refund.succeeded" : "refund.failed",
                        key,
                        refund.finishedAtMs(),
                        json -> Views.refund(refund, json));
            }
            case Stored.PAYOUT -> {
                Payout payout = Payout.read(key, in);
                boolean left = payout.phase() == Payout.Phase.PAID || payout.phase() == Payout.Phase.RETURNED;
                yield new Event.View(
                        left ? "payout." + Json.name(payout.phase()) : "payout.failed",
                        payout.version() > FIRST_RETURN_VERSION ? key + ' ' + payout.version() : key,
                        payout.changedAtMs(),
                        json -> Views.payout(payout, roster, json));
            }
            case Stored.LATE_FACT -> {
                LateFact fact = LateFact.read(in);
                yield new Event.View(
                        Event.typeOf(fact), key, fact.bookedAtMs(), json -> LateFactRoute.view(fact, roster, json));
            }
            case Stored.BREAK -> {
                Break found = Break.read(in);
                yield new Event.View(
                        found.isOpen() ? "break.opened" : "break.resolved",
                        found.id() + ' ' + found.foundAtMs() + ' ' + found.version(),
                        found.changedAtMs(),
                        json -> BreakRoutes.view(found, roster, json));
            }
            case Stored.RELEASED_FUNDS, Stored.RELEASE_EVENT -> {
                Funds funds = event.kind() == Stored.RELEASED_FUNDS ? Funds.read(in) : Funds.readEvent(event.key(), in);
                yield new Event.View(
                        "funds.released",
                        Funds.nameOf(funds.checkout(), funds.seller()),
                        funds.releasedAtMs(),
                        json -> PendingRoutes.view(funds, json));
            }
            case Stored.APPROVAL -> {
                Approval approval = Approval.read(in);
                yield new Event.View(
                        EventTypes.of(approval.status()),
                        key + ' ' + approval.createdAtMs(),
                        approval.changedAtMs(),
                        json -> ApprovalRoutes.show(approval, json));
            }
            case Stored.ACT -> {
                long atMs = TimeSeries.timeIn(in);
                Act act = Act.read(in);
                // Each shard numbers its own records, and a restored one uses the lost numbers again.
                String subject =
                        String.join(" ", key, Long.toString(atMs), act.type(), act.checkout(), act.seller(), act.id());
                yield new Event.View(EventTypes.AUDITED, subject, atMs, json -> {
                    AuditFeed.view(act, atMs, json.writeObjectPropertyStart("record"));
                    json.writeEndObject();
                });
            }
            default -> throw MalformedException.unknown("event", event.kind());
        };
    }
}
