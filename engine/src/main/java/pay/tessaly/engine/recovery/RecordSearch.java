package pay.tessaly.engine.recovery;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import pay.tessaly.engine.gateway.GatewayAccounts;
import pay.tessaly.engine.gateway.GatewayOperation;
import pay.tessaly.engine.gateway.GatewayRoster;
import pay.tessaly.engine.gateway.SpareHolds;
import pay.tessaly.money.checkout.Challenge;
import pay.tessaly.money.checkout.Checkout;
import pay.tessaly.money.checkout.LegTerms;
import pay.tessaly.money.checkout.Order;
import pay.tessaly.money.checkout.RestorationCommand;
import pay.tessaly.money.checkout.Trace;
import pay.tessaly.money.saga.GatewayNumber;
import pay.tessaly.money.saga.GatewaySet;
import pay.tessaly.money.saga.OperationRef;
import pay.tessaly.money.saga.OperationRef.Kind;
import pay.tessaly.money.saga.Step;

/** Reads one checkout's whole record at every gateway, and picks the gateway and the operations that are its own. */
final class RecordSearch {
    /** An attempt that met a stored error left no operation, so this many after the last that did are searched for too. */
    private static final int ATTEMPTS_BEYOND = 8;

    private static final int ANY_PLACE = -1;

    private final Checkout checkout;
    private final Order order;
    private final Searches searches;
    private final Function<OperationRef, List<String>> unknownRows;
    private final Map<OperationRef, List<GatewayOperation>> found = new HashMap<>();
    private final GatewayRoster roster;
    private final GatewayAccounts accounts;
    private int unanswered;

    /** Once it is chosen, the operations of other gateways no longer count. Their ids may be the same. */
    private int place = ANY_PLACE;

    /** @param unknownRows gives the ids of the rows with a reference that aren't understood */
    RecordSearch(
            Checkout checkout,
            GatewayRoster roster,
            GatewayAccounts accounts,
            Searches searches,
            Function<OperationRef, List<String>> unknownRows) {
        this.unknownRows = unknownRows;
        this.checkout = checkout;
        this.searches = searches;
        this.roster = roster;
        this.accounts = accounts;
        order = checkout.steps().attempted();
    }

    /**
     * Searches in rounds, since each round's answers say what else there may be.
     *
     * @param inFeed those of its captures and reversals that have a row
     */
    void start(List<OperationRef> inFeed, Consumer<RecordSearch> then) {
        List<OperationRef> due =
                wanted(inFeed).distinct().filter(ref -> !found.containsKey(ref)).toList();
        unanswered = due.size();
        if (due.isEmpty()) {
            place = ownPlace();
            then.accept(this);
        }
        for (OperationRef ref : due) {
            searches.find(ref, () -> unknownRows.apply(ref), () -> true, result -> {
                found.put(ref, result.operations());
                if (--unanswered == 0) {
                    start(inFeed, then);
                }
            });
        }
    }

    private Stream<OperationRef> wanted(List<OperationRef> inFeed) {
        List<OperationRef> refs = new ArrayList<>(inFeed);
        refs.add(authorization());
        refs.add(ref(Kind.VOID, "", 1));
        if (checkout.steps().authorization().isOpen()) {
            holds().forEach(hold -> refs.add(SpareHolds.voidOf(checkout.key(), hold.id())));
        }
        boolean isUndone = found.entrySet().stream()
                .anyMatch(each -> isUndoing(each.getKey()) && !each.getValue().isEmpty());
        for (String seller : partsToSearch()) {
            refs.add(ref(Kind.CAPTURE, seller, 1));
            if (!shown(ref(Kind.CAPTURE, seller, 1)).isEmpty()) {
                Step known =
                        checkout.steps().find(Kind.REVERSAL, checkout.steps().chargeOf(seller));
                int last = Math.max(
                        known == null ? 0 : known.attempt(),
                        reversals(seller).mapToInt(OperationRef::attempt).max().orElse(0));
                IntStream.rangeClosed(1, Math.max(1, last) + (isUndone && !isReversed(seller) ? ATTEMPTS_BEYOND : 0))
                        .forEach(attempt -> refs.add(ref(Kind.REVERSAL, seller, attempt)));
            }
        }
        return refs.stream();
    }

    /** The lost cluster may have had the other plan of steps, if it took the order to another gateway or the profile has changed since. */
    private List<String> partsToSearch() {
        if (isPlanFixed()) {
            return partsOf(checkout.steps().hasOneCapture());
        }
        boolean likely = accounts.allowsOneCaptureOnly(roster.placeOf(checkout.gateway(), checkout.key()));
        boolean mayBeOther = holds().findAny().isPresent() && !hasCaptures(likely);
        return Stream.concat(
                        partsOf(likely).stream(),
                        mayBeOther || hasCaptures(!likely) ? partsOf(!likely).stream() : Stream.empty())
                .toList();
    }

    private boolean isPlanFixed() {
        return !checkout.steps().authorization().isOpen();
    }

    private List<String> partsOf(boolean oneCapture) {
        return oneCapture
                ? List.of("")
                : order.legs().stream().map(Order.Leg::seller).toList();
    }

    private boolean hasCaptures(boolean oneCapture) {
        return partsOf(oneCapture).stream()
                .flatMap(part -> shown(ref(Kind.CAPTURE, part, 1)).stream())
                .anyMatch(capture -> holds().anyMatch(hold -> hold.id().equals(capture.parent())));
    }

    /** Without a capture that shows the plan, the gateway's profile decides. */
    private boolean hasOneCapture() {
        if (isPlanFixed()) {
            return checkout.steps().hasOneCapture();
        }
        return hasCaptures(true) || (accounts.allowsOneCaptureOnly(place) && !hasCaptures(false));
    }

    private boolean isUndoing(OperationRef ref) {
        return (ref.kind() == Kind.VOID && ref.part().isEmpty()) || ref.kind() == Kind.REVERSAL;
    }

    private boolean isReversed(String seller) {
        return reversals(seller)
                .flatMap(ref -> shown(ref).stream())
                .anyMatch(each -> each.traceStatus() == Trace.Status.SUCCEEDED);
    }

    private Stream<OperationRef> reversals(String seller) {
        return found.keySet().stream()
                .filter(ref -> ref.kind() == Kind.REVERSAL
                        && ref.part().equals(seller)
                        && !shown(ref).isEmpty())
                .sorted(Comparator.comparingInt(OperationRef::attempt));
    }

    /** Whether the search has shown this operation, be it the checkout's own or not. */
    boolean shows(OperationRef ref, String operation) {
        return found.getOrDefault(ref, List.of()).stream()
                .anyMatch(each -> each.id().equals(operation));
    }

    /** Those of its latest attempt at every gateway, whatever their terms. */
    List<GatewayOperation> authorizations() {
        return found.getOrDefault(authorization(), List.of());
    }

    boolean hasCapture() {
        return holds().anyMatch(hold -> hasChild(hold, Kind.CAPTURE));
    }

    /** The holds that its captures name, and that neither the checkout nor the search for its latest attempt has. */
    List<String> missingHolds() {
        return found.entrySet().stream()
                .filter(each -> each.getKey().kind() == Kind.CAPTURE)
                .flatMap(each -> each.getValue().stream())
                .map(GatewayOperation::parent)
                .filter(hold -> !hold.equals(knownHold()) && !shows(authorization(), hold))
                .distinct()
                .sorted()
                .toList();
    }

    /** That of a hold which it went on with, or else the last that it failed over to. */
    private int ownPlace() {
        int saved = roster.placeOf(checkout.gateway(), checkout.key());
        if (isPlanFixed() || checkout.awaitsShopper()) {
            return saved;
        }
        return holds().filter(hold -> rankOf(placeOf(hold)) >= rankOf(saved))
                .max(Comparator.<GatewayOperation, Boolean>comparing(hold ->
                                hasChild(hold, Kind.CAPTURE) || (hasChild(hold, Kind.VOID) && !wasReleased(hold)))
                        .thenComparingInt(hold -> rankOf(placeOf(hold)))
                        .thenComparing(hold -> placeOf(hold) == saved))
                .map(this::placeOf)
                .orElse(saved);
    }

    private int rankOf(int gateway) {
        return checkout.steps().tender().isLost() ? 0 : order.rankOf(gateway, roster.founded());
    }

    private int placeOf(GatewayOperation operation) {
        return roster.placeOf(operation.gateway(), checkout.key());
    }

    /** The command that must come before its traces are applied, unless all is at the gateway that the checkout names. */
    Optional<RestorationCommand> relocation() {
        GatewaySet others = authorizations().stream()
                .map(this::placeOf)
                .filter(each -> each != place)
                .reduce(GatewaySet.NONE, GatewaySet::with, GatewaySet::with);
        return others.isEmpty()
                        && hasOneCapture() == checkout.steps().hasOneCapture()
                        && place == roster.placeOf(checkout.gateway(), checkout.key())
                ? Optional.empty()
                : Optional.of(new RestorationCommand.Relocate(
                        checkout.key(), GatewayNumber.of(place + 1), others, hasOneCapture()));
    }

    private boolean wasReleased(GatewayOperation hold) {
        return shown(SpareHolds.voidOf(checkout.key(), hold.id())).stream()
                .anyMatch(each -> placeOf(each) == placeOf(hold));
    }

    /** Whether the gateway may have a hold that the checkout doesn't use. */
    boolean mayHaveSpareHold() {
        return holds().count() != 1;
    }

    List<Trace> traces() {
        OperationRef authorization = ref(Kind.AUTHORIZATION, "", 1);
        List<Trace> traces = new ArrayList<>();
        GatewayOperation hold = ownHold().orElse(null);
        if (hold != null) {
            traces.add(hold.trace(authorization));
        } else if (holds().findAny().isPresent()) {
            // It turned up after its key was given up, and was released.
            traces.add(new Trace(authorization, "", Trace.Status.DECLINED, order.cardTotal(), "", ""));
        }
        String holdId = hold == null ? knownHold() : hold.id();
        add(ref(Kind.VOID, "", 1), each -> each.parent().equals(holdId), traces);
        for (String part : partsOf(hasOneCapture())) {
            long card = part.isEmpty() ? order.cardTotal() : order.card(order.legOf(part));
            Optional<GatewayOperation> capture = add(
                    ref(Kind.CAPTURE, part, 1),
                    each -> each.parent().equals(holdId)
                            && (each.amount() == card || LegTerms.isLabelOf(order, each.reason())),
                    traces);
            capture.ifPresent(parent -> reversals(part)
                    .forEach(ref -> add(
                            ref,
                            each -> each.parent().equals(parent.id()) && each.amount() <= parent.amount(),
                            traces)));
        }
        return traces;
    }

    private Optional<GatewayOperation> add(OperationRef ref, Predicate<GatewayOperation> isOwn, List<Trace> traces) {
        Optional<GatewayOperation> own = shown(ref).stream().filter(isOwn).max(GatewayOperation.FURTHEST_LAST);
        own.ifPresent(each -> traces.add(each.trace(ref)));
        return own;
    }

    /** A gateway that dropped a key may have made two. The checkout's is the one that it went on with. */
    private Optional<GatewayOperation> ownHold() {
        Step step = checkout.steps().authorization();
        if (!step.isOpen() || checkout.awaitsShopper()) {
            return holds().filter(each -> each.id().equals(knownHold())).findFirst();
        }
        return holds().filter(each -> !wasReleased(each))
                .max(Comparator.<GatewayOperation, Boolean>comparing(each -> hasChild(each, Kind.VOID))
                        .thenComparing(each -> hasChild(each, Kind.CAPTURE))
                        .thenComparing(GatewayOperation.FURTHEST_LAST));
    }

    private String knownHold() {
        Challenge challenge = checkout.challenge();
        return challenge == null ? checkout.steps().authorization().operation() : challenge.operation();
    }

    private boolean hasChild(GatewayOperation hold, Kind kind) {
        return found.entrySet().stream()
                .filter(each -> each.getKey().kind() == kind)
                .flatMap(each -> each.getValue().stream())
                .anyMatch(child -> child.parent().equals(hold.id()) && placeOf(child) == placeOf(hold));
    }

    private Stream<GatewayOperation> holds() {
        return shown(authorization()).stream().filter(each -> each.isHoldFor(checkout));
    }

    private OperationRef authorization() {
        return ref(Kind.AUTHORIZATION, checkout.steps().attemptPart(), 1);
    }

    private List<GatewayOperation> shown(OperationRef ref) {
        return found.getOrDefault(ref, List.of()).stream()
                .filter(each -> place == ANY_PLACE || placeOf(each) == place)
                .toList();
    }

    private OperationRef ref(Kind kind, String part, int attempt) {
        return new OperationRef(kind, checkout.key(), part, attempt);
    }
}
