package pay.tessaly.api.reconcile;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import pay.tessaly.api.Allowance;
import pay.tessaly.api.Exchange;
import pay.tessaly.api.Fields;
import pay.tessaly.api.FundingJson;
import pay.tessaly.api.Problem;
import pay.tessaly.api.Requesters;
import pay.tessaly.api.Route;
import pay.tessaly.api.Route.Trait;
import pay.tessaly.api.Scope;
import pay.tessaly.backoffice.reconcile.ReconcileQuery;
import pay.tessaly.cluster.placement.Shard;
import pay.tessaly.engine.json.Json;
import pay.tessaly.engine.json.JsonBuffer;
import pay.tessaly.engine.query.Query;
import pay.tessaly.engine.recovery.RecoveryStage;
import pay.tessaly.engine.shard.Ids;
import pay.tessaly.engine.shard.ShardKinds;
import pay.tessaly.money.checkout.ChargebackAllocation;
import pay.tessaly.money.checkout.CheckoutCommand;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.journal.Party;
import pay.tessaly.money.journal.Split;
import pay.tessaly.money.reconcile.Booked;
import pay.tessaly.money.reconcile.LateFact;
import pay.tessaly.money.reconcile.Movement;

/** Moves a chargeback's cost from its seller to the platform. */
public final class AllocationRoutes {
    private static final String PATH = "/v1/late-facts/{id}/allocation";
    static final int POLLS = 100;
    static final long POLL_MS = 20;

    public static final List<Route> ALL = List.of(
            new Route("PUT", PATH, Route.Access.FINANCE, AllocationRoutes::allocate)
                    .alsoFor(Scope.ADJUSTMENTS)
                    .that(Trait.CHECKS_AMOUNT, Trait.CHECKS_ALLOWANCE),
            new Route("GET", PATH, Route.Access.READ, AllocationRoutes::read));

    /** A chargeback, and one of the legs that bear it. */
    private record Borne(Booked fact, String seller) {
        boolean isShare() {
            return fact.seller().isEmpty();
        }

        String key() {
            String operation = fact.movement().id();
            return isShare()
                    ? ChargebackAllocation.key(fact.checkout(), operation, seller)
                    : ChargebackAllocation.key(fact.checkout(), operation);
        }
    }

    private AllocationRoutes() {}

    private static void allocate(Exchange exchange) {
        Fields body = exchange.body(Set.of("fee", "tax", "platform_share", "disputed"));
        long disputed = body.whole("disputed", 1, Split.MAX_AMOUNT, 0);
        long fee = body.whole("fee", 0, Split.MAX_AMOUNT, 0);
        long tax = body.whole("tax", 0, Split.MAX_AMOUNT, 0);
        var moved = new Split(fee + tax + body.whole("platform_share", 0, Split.MAX_AMOUNT, 0), fee, tax);
        if (moved.amount() == 0) {
            throw Problem.invalid("fee, tax and platform_share", "must add up to at least 1");
        }

        findChargeback(exchange, fact -> {
            var borne = new Borne(fact, sellerOf(fact, exchange));
            Movement chargeback = fact.movement();
            exchange.key().limits().require(chargeback.currency(), moved.amount());
            var asked = new ChargebackAllocation(
                    fact.checkout(),
                    borne.seller,
                    chargeback.id(),
                    chargeback.currency(),
                    chargeback.amount(),
                    moved,
                    Requesters.of(exchange),
                    0,
                    borne.isShare());
            if (disputed > chargeback.amount()) {
                throw body.invalid("disputed", "must be at most the chargeback's amount");
            }
            boolean wasLost = !RecoveryStage.of(exchange.placement()).hasResumed()
                    || (disputed > 0 && RecoveryStage.hasOutwaited(exchange.placement()));
            new Allowance(exchange, ownerOf(fact, exchange), fact.checkout())
                    .checkIfNew(
                            allocationOf(borne),
                            chargeback.currency(),
                            moved.amount(),
                            () -> exchange.write(
                                    ownerOf(fact, exchange),
                                    Requesters.signWithRequest(
                                            exchange,
                                            wasLost
                                                    ? new RestorationCommand.Reallocate(asked, disputed)
                                                    : new CheckoutCommand.Allocate(asked)),
                                    _ -> showOncePosted(exchange, borne, POLLS)));
        });
    }

    private static void read(Exchange exchange) {

        findChargeback(exchange, fact -> showOncePosted(exchange, new Borne(fact, sellerOf(fact, exchange)), POLLS));
    }

    static void findChargeback(Exchange exchange, Consumer<Booked> then) {
        Numbered id = Numbered.parse(exchange, "f", exchange.target().segment(3))
                .filter(each -> each.number() > 0)
                .orElseThrow(AllocationRoutes::noSuchFact);
        exchange.read(id.shard(), new ReconcileQuery.ListLateFacts(id.number() - 1, 1), answer -> {
            Booked fact = answer.list(LateFact::read).stream()
                    .filter(each -> each.series() == id.series() && each.number() == id.number())
                    .findFirst()
                    .orElseThrow(AllocationRoutes::noSuchFact)
                    .booked();
            if (fact.movement().type() != Movement.Type.CHARGEBACK) {
                throw Problem.invalid("id", "must be that of a chargeback");
            }
            then.accept(fact);
        });
    }

    /** The shard tells whether a leg of a shared chargeback exists. */
    private static String sellerOf(Booked fact, Exchange exchange) {
        String seller = exchange.target().parameter("seller");
        if (seller == null && fact.seller().isEmpty()) {
            throw Problem.invalid("seller", "must name one of the legs that share this chargeback");
        }
        if (seller != null
                && (fact.seller().isEmpty() ? !Ids.isValid(seller) : !Party.isCalled(fact.seller(), seller))) {
            throw Problem.invalid("seller", "must be that of a leg which bears this chargeback");
        }
        return seller == null || !fact.seller().isEmpty() ? fact.seller() : seller;
    }

    private static Problem noSuchFact() {
        return Problem.notFound("there is no such late fact");
    }

    private static Query allocationOf(Borne borne) {
        return new Query.Find(borne.key(), Query.Until.NOW, 0);
    }

    /** After a split, that may not be the shard that booked the fact. */
    static Shard ownerOf(Booked fact, Exchange exchange) {
        return exchange.placement().owner(ShardKinds.CHECKOUT, fact.checkout());
    }

    /** So a balance that is read afterwards has the credit.  */
    private static void showOncePosted(Exchange exchange, Borne borne, int pollsLeft) {
        exchange.read(ownerOf(borne.fact, exchange), allocationOf(borne), answer -> {
            ChargebackAllocation saved = ChargebackAllocation.read(answer);
            if (!answer.flag()) {
                exchange.json(200, json -> view(saved, json));
            } else if (pollsLeft > 0) {
                exchange.reactor().loop().schedule(POLL_MS, () -> showOncePosted(exchange, borne, pollsLeft - 1));
            } else {
                throw Problem.unavailable("the allocation has yet to reach the ledger");
            }
        });
    }

    public static void view(ChargebackAllocation allocation, JsonBuffer json) {
        FundingJson.party(allocation.seller(), json.writeStringProperty("checkout", allocation.checkout()))
                .writeStringProperty("gateway_operation", allocation.operation())
                .writeStringProperty("currency", allocation.currency())
                .writeNumberProperty("fee", allocation.moved().fee())
                .writeNumberProperty("tax", allocation.moved().tax())
                .writeNumberProperty("platform_share", allocation.moved().rest())
                .writeStringProperty("created_at", Json.time(allocation.atMs()));
        Requesters.write(allocation.requester(), json);
    }
}
